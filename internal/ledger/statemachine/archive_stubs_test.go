package statemachine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func requireStubsMatchManifests(t *testing.T, l *Ledger, studyID uint32, version uint64) {
	expected, err := l.ReadVersionRecords(studyID, version)
	require.NoError(t, err)
	actual, missing, err := l.SearchVersionStubs(studyID, version)
	require.NoError(t, err)
	require.Empty(t, missing)
	for index, record := range expected {
		if publish := record.GetCommand().GetPublish(); publish != nil {
			publish.Manifest = nil
		}
		require.True(t, proto.Equal(record, actual[index]), "position %d", record.GetPosition())
	}
}

func TestStubSearchFindsLiveAndArchivedStubsAfterARepair(t *testing.T) {
	m := newSpannedLedger(t)
	m.migrateSpans(t)
	contents := make(map[segment.Reference][]byte)
	for _, reference := range m.ledger.ListSegments() {
		data, err := m.ledger.GetSegmentStore().ReadSegment(reference)
		require.NoError(t, err)
		require.NoError(t, m.fileSystem.Remove("state/segments/"+reference.Hash.String()))
		contents[reference] = data
	}
	records, missing, err := m.ledger.SearchVersionStubs(1, 1)
	require.NoError(t, err)
	require.Nil(t, records[0])
	require.NotEmpty(t, missing)

	for reference, data := range contents {
		require.NoError(t, m.ledger.GetSegmentStore().WriteSegment(reference, data))
	}
	for block := range uint64(17) {
		requireStubsMatchManifests(t, m.ledger, 1, block*auditindex.BlockSize+1)
	}
}

func TestStubSearchFindsRollbacksAndQueryAnswers(t *testing.T) {
	s := newScript(t)
	s.approveAmendment(newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, ""), false)
	mandate := s.grantMandate()
	s.commitLaterKinds(mandate)
	for range (1 + archive.RetainedBlockCount) * auditindex.BlockSize {
		s.commitOperation(s.openVersion(mandate))
	}
	require.Eventually(t, func() bool { return len(s.ledger.ListSegments()) == 1 }, time.Minute, time.Millisecond)
	requireStubsMatchManifests(t, s.ledger, privateStudy, 1)
}
