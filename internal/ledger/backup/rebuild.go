package backup

import (
	"cmp"
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// getInitialClusterID returns the ID with which the ledger for rebuildState must be opened.
func (m *Manifest) getInitialClusterID() protocol.ClusterID {
	if m.Snapshot != nil {
		return m.Cluster.ID
	}
	return m.ListClusterIDs()[0]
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
		if err := m.rebuildLostSegments(ctx, directory, scratchDirectory, state.GetSegmentStore()); err != nil {
			return nil, err
		}
	}
	return m.scanRecords(ctx, directory, startStage, m.Snapshot.selectLaterRecords(state.ReplayRecords))
}

// rebuildLostSegments replays the records before the first gap, which may have segments that the snapshot's source had lost.
func (m *Manifest) rebuildLostSegments(ctx context.Context, directory, scratchDirectory string, store *segment.Store) error {
	return runWithState(scratchDirectory, m.ListClusterIDs()[0], func(replayed *statemachine.Ledger) (err error) {
		for remaining := m.Segments; err == nil && len(remaining) > 0 && !remaining[0].FollowsGap; remaining = remaining[1:] {
			err = scanSegment(remaining[0].getPath(directory), remaining[0].Hash, func(records []*fedfencev1.Record) error {
				return cmp.Or(context.Cause(ctx), replayed.ReplayRecords(records))
			})
		}
		if err == nil {
			err = replayed.AwaitArchival(ctx)
		}
		for _, reference := range replayed.ListSegments() {
			if err == nil && slices.Contains(m.Snapshot.LostSegments, reference) {
				data, readErr := replayed.GetSegmentStore().ReadSegment(reference)
				err = cmp.Or(readErr, store.WriteSegment(reference, data))
			}
		}
		return err
	})
}

// rebuildModelSegments writes the segments of models that the state of a snapshot refers to, unless one of their models is lost.
// models must be sorted by study and version.
func (m *Manifest) rebuildModelSegments(directory string, state *statemachine.Ledger, models []modelReference) (err error) {
	for i, first := range models {
		archivedVersion, _ := state.GetModelArchiveRange(first.studyID)
		block := models[i:min(i+auditindex.BlockSize, len(models))]
		last := block[len(block)-1]
		isWhole := first.version%auditindex.BlockSize == 1 && last.studyID == first.studyID && last.version == first.version+auditindex.BlockSize-1
		if !isWhole || last.version > archivedVersion || slices.ContainsFunc(block, m.isLost) {
			continue
		}
		var contents [auditindex.BlockSize][]byte
		for offset, model := range block {
			if contents[offset], err = readModel(directory, model); err != nil {
				return err
			}
		}
		if err := state.ArchiveModels(first.studyID, first.version, &contents, last.publishTimeMs); err != nil {
			return err
		}
	}
	return nil
}
