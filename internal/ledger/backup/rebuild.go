package backup

import (
	"context"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// getInitialCluster returns the cluster for which the ledger of rebuildState must be opened.
func (m *Manifest) getInitialCluster() *protocol.Cluster {
	if m.Snapshot != nil {
		return m.Cluster
	}
	return &protocol.Cluster{ID: m.Cluster.GetExchangeID()}
}

func openState(directory string, cluster *protocol.Cluster) (*statemachine.Ledger, error) {
	return statemachine.Open(statemachine.Options{FS: durablevfs.GetSystemFS(directory), Directory: directory, Cluster: cluster.ID, PreviousClusters: cluster.PreviousIDs})
}

// rebuildState gives the empty state all that the backup has but its models, which it returns. It may write temporary files in scratchDirectory.
func (m *Manifest) rebuildState(ctx context.Context, directory, scratchDirectory string, state *statemachine.Ledger, startStage StartStage) ([]modelReference, error) {
	if m.Snapshot != nil {
		if err := m.Snapshot.importState(directory, state); err != nil {
			return nil, err
		}
		if err := m.Snapshot.forEachSegment(ctx, directory, state.GetSegmentStore().WriteSegment); err != nil {
			return nil, err
		}
	}
	if m.CountLostSegments() > 0 {
		if err := m.salvageHistory(ctx, directory, scratchDirectory, state, startStage); err != nil {
			return nil, err
		}
	}
	return m.scanRecords(ctx, directory, startStage, m.Snapshot.selectLaterRecords(state.ReplayRecords))
}

// salvageHistory rebuilds the backup's state before its last gap, which may have history that the snapshot's source had lost.
func (m *Manifest) salvageHistory(ctx context.Context, directory, scratchDirectory string, state *statemachine.Ledger, startStage StartStage) error {
	prefix, err := m.readPrefix(directory)
	if err != nil {
		return err
	}
	return runWithState(scratchDirectory, prefix.getInitialCluster(), func(earlier *statemachine.Ledger) error {
		if _, err := prefix.rebuildState(ctx, directory, filepath.Join(scratchDirectory, replicaCopyName), earlier, startStage); err != nil {
			return err
		}
		return state.SalvageHistory(ctx, earlier, m.Snapshot.LostSegments)
	})
}
