package modelstore

import (
	"testing"

	"github.com/stretchr/testify/require"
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
