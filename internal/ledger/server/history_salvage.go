package server

// A lost segment blocks no removal, so a replica first copies those of its models that a peer has as files.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxSurveyedBlockCount keeps a request below smallRequestBytes.
const maxSurveyedBlockCount = 128

const salvageScrubInterval = 30 * time.Second

// isSalvageable reports whether a segment is lost, and the peers can list their files of its models.
func (s *server) isSalvageable(reference segment.Reference) bool {
	return s.segments.IsLost(reference) && !protocol.IsGateway(s.name) && s.ledger.GetState().ClusterVersion >= historyClusterVersion
}

func (s *server) needsSalvage(reference segment.Reference) bool {
	if !s.isSalvageable(reference) {
		return false
	}
	_, isSalvaged := s.fileChecks.salvagedSegments.Load(reference)
	return !isSalvaged
}

// salvageNewLosses covers each segment once per loss. A check of the files covers all again.
func (s *server) salvageNewLosses(ctx context.Context) error {
	for reference := range s.fileChecks.salvagedSegments.Range {
		if !s.isSalvageable(reference.(segment.Reference)) {
			s.fileChecks.salvagedSegments.Delete(reference)
		}
	}
	return s.salvageSegments(ctx, s.needsSalvage, quorumTimeout)
}

// scrubSalvagedModels verifies and repairs the files of salvageNewLosses, which the scrub of the model store skips as archived.
func (s *server) scrubSalvagedModels(ctx context.Context) error {
	return s.salvageSegments(ctx, s.isSalvageable, quorumTimeout)
}

// salvageSegments updates salvagedSegments for the segments that isSelected accepts. timeout bounds each survey of the peers.
func (s *server) salvageSegments(ctx context.Context, isSelected func(segment.Reference) bool, timeout time.Duration) (firstErr error) {
	references := s.listSegments()
	if !slices.ContainsFunc(references, isSelected) {
		return nil
	}
	firstModels, err := s.ledger.ListModelSegments()
	if err != nil {
		return err
	}
	var modelSegments []segment.Reference
	for _, reference := range references {
		switch {
		case !isSelected(reference):
		case firstModels[reference.Hash] == nil:
			s.fileChecks.salvagedSegments.Store(reference, true)
		default:
			modelSegments = append(modelSegments, reference)
		}
	}
	for batch := range slices.Chunk(modelSegments, maxSurveyedBlockCount) {
		request := new(fedfencev1.ListMissingHistoryRequest)
		for _, reference := range batch {
			request.ModelBlocks = append(request.ModelBlocks, firstModels[reference.Hash])
		}
		firstErr = cmp.Or(firstErr, s.salvageBlocks(ctx, batch, request.GetModelBlocks(), s.sendSurvey(ctx, request, timeout)))
	}
	return firstErr
}

// salvageBlocks takes the first model of each of references, and each peer's response about those blocks.
func (s *server) salvageBlocks(ctx context.Context, references []segment.Reference, blocks []*fedfencev1.LostModel, responses []*fedfencev1.ListMissingHistoryResponse) (firstErr error) {
	peerCount := len(responses)
	responses = slices.DeleteFunc(responses, func(response *fedfencev1.ListMissingHistoryResponse) bool {
		return len(response.GetFileMasks()) != len(blocks)
	})
	unansweredCount := peerCount - len(responses)
	for index, reference := range references {
		var peerMask uint64
		for _, response := range responses {
			peerMask |= response.GetFileMasks()[index]
		}
		err := s.models.SalvageModels(ctx, blocks[index].GetStudyId(), blocks[index].GetVersion(), peerMask)
		switch {
		case err != nil:
			s.fileChecks.salvagedSegments.Delete(reference)
		case unansweredCount == 0, s.segments.IsLossAccepted(reference.Hash) && segment.ConfirmsAcceptedLoss(peerCount, unansweredCount):
			s.fileChecks.salvagedSegments.Store(reference, true)
		default:
			err = fmt.Errorf("%d of %d peers did not list their model files for lost segment %v", unansweredCount, peerCount, reference.Hash)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}
