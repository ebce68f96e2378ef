package server

// An accepted loss replaces the answer of a member that is down, so it must end once any member has a copy again.

import (
	"cmp"
	"context"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const acceptedLossInterval = 2 * time.Second

// recordAllRepairs finds the copies that returned without a complete call of RepairHistory.
func (s *server) recordAllRepairs(ctx context.Context) error {
	accepted := s.ledger.GetState().AcceptedLosses
	if len(accepted) == 0 || !s.replica.IsServing() {
		return nil
	}
	for _, reference := range s.listSegments() {
		if err := cmp.Or(s.recordSegmentRepair(ctx, reference), ctx.Err()); err != nil {
			return err
		}
	}
	for item := range accepted {
		if item.IsBlock && s.ledger.FindUnarchivedVersion(item.StudyID, item.Version) > item.Version {
			continue // The check of its segment covers it.
		}
		for _, model := range item.ListModels() {
			if err := cmp.Or(s.recordModelRepair(ctx, model.StudyID, model.Version), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordSegmentRepair does nothing unless the loss of the segment is accepted and the local copy is intact.
func (s *server) recordSegmentRepair(ctx context.Context, reference segment.Reference) error {
	if !s.ledger.GetState().AcceptedLosses[statemachine.HistoryItem{Hash: reference.Hash}] || !s.hasIntactSegment(reference) {
		return nil
	}
	firstModels, err := s.ledger.ListModelSegments()
	if err != nil {
		return err
	}
	repair := &fedfencev1.HistoryLoss{Repaired: true, SegmentHashes: [][]byte{reference.Hash[:]}}
	if first := firstModels[reference.Hash]; first != nil {
		repair.ModelBlocks = append(repair.ModelBlocks, first)
	}
	return s.commitRepair(ctx, repair)
}

// recordModelRepair is recordSegmentRepair for a model.
func (s *server) recordModelRepair(ctx context.Context, studyID uint32, version uint64) error {
	if !s.ledger.GetState().IsModelLossAccepted(studyID, version) || !s.hasIntactModel(studyID, version) {
		return nil
	}
	return s.commitRepair(ctx, &fedfencev1.HistoryLoss{Repaired: true, Models: []*fedfencev1.LostModel{{StudyId: studyID, Version: version}}})
}

func (s *server) hasIntactSegment(reference segment.Reference) bool {
	if !s.ledger.GetSegmentStore().HasSegment(reference.Hash) {
		return false
	}
	_, err := s.ledger.GetSegmentStore().ReadSegment(reference)
	return err == nil
}

func (s *server) hasIntactModel(studyID uint32, version uint64) bool {
	if s.models.IsLost(studyID, version) {
		return false
	}
	_, err := s.models.ReadLocal(studyID, version)
	return err == nil
}

// commitRepair returns after this replica has applied the record.
func (s *server) commitRepair(ctx context.Context, repair *fedfencev1.HistoryLoss) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	results, err := s.proposeCommands(ctx, &fedfencev1.Command{
		RequestId: new(protocol.NewID())[:], Actor: archiveKeyActor, Kind: &fedfencev1.Command_AcceptHistoryLoss{AcceptHistoryLoss: repair},
	})
	if err != nil {
		return err
	}
	if rejection := results[0].GetRejection(); rejection != nil {
		return newRejectionError(rejection)
	}
	return s.awaitBarrier(ctx)
}
