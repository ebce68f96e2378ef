package modelstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestLostModelIsCountedUntilItIsPutBack(t *testing.T) {
	source := newStudyFixture(t)
	source.publishModel([]byte("head"))
	f := newFixture(t, source.ledger)
	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.NoError(t, f.SaveProgress())
	f.crashAndReopen()
	require.EqualValues(t, 2, f.CountMissingModels())
	require.Len(t, f.ListLostModels(), 2)

	require.ErrorIs(t, f.StoreCommittedModel(studyID, 0, []byte("head")), ErrWrongModel)
	require.NoError(t, f.StoreCommittedModel(studyID, 0, initialModel))
	f.peers = []Peer{source.fetchModel}
	require.NoError(t, f.RetryMissingModels(t.Context()))
	require.Zero(t, f.CountMissingModels())
	require.Empty(t, f.ListLostModels())
	f.requireFiles(string(initialModel), "head")
}

func TestModelsThatAPeerLacksAreFetchedFirst(t *testing.T) {
	source := newStudyFixture(t)
	peer, f := newFixture(t, source.ledger), newFixture(t, source.ledger)
	peer.peers, f.peers = []Peer{source.fetchModel}, []Peer{source.fetchModel}
	source.publishModel([]byte("first"))
	require.NoError(t, peer.RepairNewVersions(t.Context()))
	source.publishModel([]byte("second"))
	source.publishModel([]byte("head"))
	require.NoError(t, f.RepairLastVersions(t.Context(), peer.ListBacklogs()))
	f.requireFiles("second", "head")
}

// studyCopies has count copies of the only study of fakeLedger, and records whose versions are listed.
type studyCopies struct {
	*fakeLedger
	count     uint32
	listedIDs []uint32
}

func (l *studyCopies) ListStudies() (studies []*fedfencev1.Study) {
	for index := range l.count {
		studies = append(studies, proto.CloneOf(l.fakeLedger.ListStudies()[0]))
		studies[index].Id = index + 1
	}
	return studies
}

func (l *studyCopies) ListVersions(id uint32, firstNumber uint64, limit int) ([]*fedfencev1.Version, error) {
	l.listedIDs = append(l.listedIDs, id)
	return l.fakeLedger.ListVersions(id, firstNumber, limit)
}

func TestStudiesThatAPeerRepairsLastAreFetchedFirst(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("head"))
	ledger, firstVersions := &studyCopies{fakeLedger: f.ledger, count: 20}, map[uint32]uint64{}
	f.config.Ledger = ledger
	var expectedIDs []uint32
	for id := ledger.count; id > 0; id-- {
		firstVersions[id], expectedIDs = 1, append(expectedIDs, id)
	}
	require.NoError(t, f.RepairLastVersions(t.Context(), firstVersions))
	require.Equal(t, expectedIDs, slices.Compact(ledger.listedIDs))
}
