package history

// An accepted loss replaces the answer of a member that is down, so it must end once any member or the object store has a copy again.

import (
	"cmp"
	"context"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const acceptedLossInterval = 2 * time.Second

// recordAllRepairs finds the copies that returned without a complete call of RepairHistory.
func (m *Maintainer) recordAllRepairs(ctx context.Context) error {
	accepted := m.ledger.GetState().AcceptedLosses
	if len(accepted) == 0 || !m.replica.IsServing() {
		return nil
	}
	for _, reference := range m.listSegments() {
		if err := cmp.Or(m.recordSegmentRepair(ctx, reference), ctx.Err()); err != nil {
			return err
		}
	}
	for item := range accepted {
		if item.IsBlock && m.ledger.FindUnarchivedVersion(item.StudyID, item.Version) > item.Version {
			continue // The check of its segment covers it.
		}
		for _, model := range item.ListModels() {
			if err := cmp.Or(m.recordModelRepair(ctx, model.StudyID, model.Version), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordSegmentRepair does nothing unless the loss of the segment is accepted and the local copy or its object is intact.
func (m *Maintainer) recordSegmentRepair(ctx context.Context, reference segment.Reference) error {
	if !m.ledger.GetState().AcceptedLosses[statemachine.HistoryItem{Hash: reference.Hash}] || !m.hasIntactSegment(ctx, reference) {
		return nil
	}
	firstModels, err := m.ledger.ListModelSegments()
	if err != nil {
		return err
	}
	repair := &fedfencev1.HistoryLoss{Repaired: true, SegmentHashes: [][]byte{reference.Hash[:]}}
	if first := firstModels[reference.Hash]; first != nil {
		repair.ModelBlocks = append(repair.ModelBlocks, first)
	}
	return m.commitRepair(ctx, repair)
}

// recordModelRepair is recordSegmentRepair for a model.
func (m *Maintainer) recordModelRepair(ctx context.Context, studyID uint32, version uint64) error {
	if !m.ledger.GetState().IsModelLossAccepted(studyID, version) || !m.hasIntactModel(ctx, studyID, version) {
		return nil
	}
	return m.commitRepair(ctx, &fedfencev1.HistoryLoss{Repaired: true, Models: []*fedfencev1.LostModel{{StudyId: studyID, Version: version}}})
}

func (m *Maintainer) hasIntactSegment(ctx context.Context, reference segment.Reference) bool {
	if m.ledger.GetSegmentStore().HasSegment(reference.Hash) {
		_, err := m.ledger.GetSegmentStore().ReadSegment(reference)
		return err == nil
	}
	// A missing segment is lost, or the replicator will store a local copy.
	if m.objects == nil || len(m.segments.ListMissing([]segment.Reference{reference})) > 0 {
		return false
	}
	_, err := m.objects.ReadObject(ctx, reference.Hash)
	return err == nil
}

func (m *Maintainer) hasIntactModel(ctx context.Context, studyID uint32, version uint64) bool {
	if m.models.IsLost(studyID, version) {
		return false
	}
	_, err := m.models.ReadLocal(studyID, version)
	if err != nil && m.models.IsEvicted(studyID, version) {
		_, err = m.models.ReadObject(ctx, studyID, version)
	}
	return err == nil
}

// commitRepair returns after this replica has applied the record.
func (m *Maintainer) commitRepair(ctx context.Context, repair *fedfencev1.HistoryLoss) error {
	ctx, cancel := context.WithTimeout(ctx, limits.QuorumTimeout)
	defer cancel()
	results, err := m.config.ProposeCommands(ctx, &fedfencev1.Command{
		RequestId: new(protocol.NewID())[:], Actor: archiveKeyActor, Kind: &fedfencev1.Command_AcceptHistoryLoss{AcceptHistoryLoss: repair},
	})
	if err != nil {
		return err
	}
	if rejection := results[0].GetRejection(); rejection != nil {
		return rpcerror.WrapRejection(rejection)
	}
	return m.config.AwaitBarrier(ctx)
}
