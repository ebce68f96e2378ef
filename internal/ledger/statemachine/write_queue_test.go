package statemachine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func (s script) hasQueuedRecords() bool {
	current := s.ledger.current.Load()
	return !current.db.IsCommitted(current.queuedRecords[len(current.queuedRecords)-1].batchNumber)
}

func TestRepetitionFindsARecordThatIsStillQueued(t *testing.T) {
	s := newScript(t)
	for _, o := range []operation{s.newWrite(t, 0, privateStudy, nil, 0), s.newRotation(0), s.newAcquisition(privateStudy)} {
		position := s.requireAccepted(o).Position
		require.True(t, s.hasQueuedRecords())
		require.Equal(t, position, s.requireAccepted(o).Position)
	}
}

// The queue must not let a flush or a checkpoint name an index whose rows a crash loses.
func TestCrashLosesOnlyQueuedEntriesAfterTheFlush(t *testing.T) {
	s := newScript(t)
	queueEntries := func() uint64 {
		s.grantMandate()
		s.requireAccepted(s.newWrite(t, 0, privateStudy, nil, 0))
		require.True(t, s.hasQueuedRecords())
		return s.ledger.GetState().AppliedIndex
	}
	expectedIndex := queueEntries()
	checkpoint, err := s.ledger.CreateCheckpoint(t.Context(), "checkpoint")
	require.NoError(t, err)
	require.Equal(t, expectedIndex, checkpoint.AppliedIndex)

	expectedIndex = queueEntries()
	durableIndex, err := s.ledger.FlushEntries(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedIndex, durableIndex)

	queueEntries()
	crashed := &machine{fileSystem: s.fileSystem.CrashClone(vfs.CrashCloneCfg{}), entries: s.entries, log: s.log}
	crashed.openLedger(t)
	defer crashed.ledger.Close()
	require.Equal(t, durableIndex, crashed.ledger.GetState().AppliedIndex)
	crashed.reapplyEntries(t)
	require.Equal(t, listDerivedRows(t, s.ledger), listDerivedRows(t, crashed.ledger))
}
