package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestOnlyTheCurrentLeaderAttachesAndDetachesTheLogArchive(t *testing.T) {
	const term = 5
	options := Options{Directory: t.TempDir()}
	ledger, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, ledger.Close()) }()
	applyCommand := func(command *fedfencev1.Command) *fedfencev1.Result {
		command.RequestId, command.Actor = new(protocol.NewID())[:], "test"
		results, err := ledger.ApplyEntry(Entry{Index: ledger.GetState().AppliedIndex + 1, Term: term, ClusterVersion: ArchiveClusterVersion, Commands: []*fedfencev1.Command{command}})
		require.NoError(t, err)
		return results[0]
	}
	applyEvent := func(kind fedfencev1.LogArchiveEvent_Kind, eventTerm uint64) *fedfencev1.Result {
		return applyCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_LogArchiveEvent{LogArchiveEvent: &fedfencev1.LogArchiveEvent{Kind: kind, Term: eventTerm}}})
	}
	require.EqualValues(t, 1, applyEvent(fedfencev1.LogArchiveEvent_KIND_ATTACHED, term).GetArchivePosition())
	mark := applyCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_MarkBenchmarkCluster{MarkBenchmarkCluster: new(fedfencev1.MarkBenchmarkCluster)}})
	require.Nil(t, mark.GetRejection())

	stale := applyEvent(fedfencev1.LogArchiveEvent_KIND_DETACHED, term-1)
	require.Equal(t, reasonStaleEpoch, stale.GetRejection().GetReason())
	require.EqualValues(t, 2, stale.GetArchivePosition())
	require.NoError(t, ledger.Close())
	ledger, err = Open(options)
	require.NoError(t, err)
	require.True(t, ledger.GetState().LogArchive.GetAttached())

	require.Zero(t, applyEvent(fedfencev1.LogArchiveEvent_KIND_DETACHED, term).GetArchivePosition())
	require.False(t, ledger.GetState().LogArchive.GetAttached())
}
