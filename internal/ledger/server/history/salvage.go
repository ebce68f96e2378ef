package history

// A lost segment blocks no removal, so a replica first copies those of its models that a peer has as files.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxSurveyedBlockCount keeps a request below smallRequestBytes.
const maxSurveyedBlockCount = 128

const salvageScrubInterval = 30 * time.Second

// isSalvageable reports whether a segment is lost, and the peers can list their files of its models.
func (m *Maintainer) isSalvageable(reference segment.Reference) bool {
	return m.segments.IsLost(reference) && !protocol.IsGateway(m.name) && m.ledger.GetState().ClusterVersion >= historyClusterVersion
}

func (m *Maintainer) needsSalvage(reference segment.Reference) bool {
	if !m.isSalvageable(reference) {
		return false
	}
	_, isSalvaged := m.fileChecks.salvagedSegments.Load(reference)
	return !isSalvaged
}

// salvageNewLosses covers each segment once per loss. A check of the files covers all again.
func (m *Maintainer) salvageNewLosses(ctx context.Context) error {
	for reference := range m.fileChecks.salvagedSegments.Range {
		if !m.isSalvageable(reference.(segment.Reference)) {
			m.fileChecks.salvagedSegments.Delete(reference)
		}
	}
	return m.salvageSegments(ctx, m.needsSalvage, limits.QuorumTimeout)
}

// scrubSalvagedModels verifies and repairs the files of salvageNewLosses, which the scrub of the model store skips as archived.
func (m *Maintainer) scrubSalvagedModels(ctx context.Context) error {
	return m.salvageSegments(ctx, m.isSalvageable, limits.QuorumTimeout)
}

// salvageSegments updates salvagedSegments for the segments that isSelected accepts. timeout bounds each survey of the peers.
func (m *Maintainer) salvageSegments(ctx context.Context, isSelected func(segment.Reference) bool, timeout time.Duration) (firstErr error) {
	references := slices.DeleteFunc(slices.Clone(m.listSegments()), func(reference segment.Reference) bool { return !isSelected(reference) })
	if len(references) == 0 {
		return nil
	}
	firstModels, err := m.ledger.ListModelSegments()
	if err != nil {
		return err
	}
	var modelSegments []segment.Reference
	copyUnlistedModels := sync.OnceValue(func() error { return m.copyUnlistedModels(ctx, timeout) })
	for _, reference := range references {
		switch {
		case firstModels[reference.Hash] != nil:
			modelSegments = append(modelSegments, reference)
		case copyUnlistedModels() == nil:
			m.fileChecks.salvagedSegments.Store(reference, true)
		default:
			firstErr = copyUnlistedModels()
		}
	}
	for batch := range slices.Chunk(modelSegments, maxSurveyedBlockCount) {
		request := new(fedfencev1.ListMissingHistoryRequest)
		for _, reference := range batch {
			request.ModelBlocks = append(request.ModelBlocks, firstModels[reference.Hash])
		}
		firstErr = cmp.Or(firstErr, m.salvageBlocks(ctx, batch, request.GetModelBlocks(), m.sendSurvey(ctx, request, timeout)))
	}
	return firstErr
}

// salvageBlocks takes the first model of each of references, and each peer's response about those blocks.
func (m *Maintainer) salvageBlocks(ctx context.Context, references []segment.Reference, blocks []*fedfencev1.LostModel, responses []*fedfencev1.ListMissingHistoryResponse) (firstErr error) {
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
		err := m.models.SalvageModels(ctx, blocks[index].GetStudyId(), blocks[index].GetVersion(), peerMask)
		switch {
		case err != nil:
			m.fileChecks.salvagedSegments.Delete(reference)
		case unansweredCount == 0, m.segments.IsLossAccepted(reference.Hash) && segment.ConfirmsAcceptedLoss(peerCount, unansweredCount):
			m.fileChecks.salvagedSegments.Store(reference, true)
		default:
			err = fmt.Errorf("%d of %d peers did not list their model files for lost segment %v", unansweredCount, peerCount, reference.Hash)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// copyUnlistedModels copies the peers' files of the models whose hashes are only in lost segments.
func (m *Maintainer) copyUnlistedModels(ctx context.Context, timeout time.Duration) error {
	// Replicas of earlier releases list no files, and waiting for them would block the upgrade.
	if m.ledger.GetState().ClusterVersion < statemachine.ArchiveClusterVersion {
		return nil
	}
	var ranges []*fedfencev1.ModelFileRange
	err := m.RunWithSegments(ctx, func() (err error) {
		ranges, err = m.models.ListUnlistedRanges()
		return err
	})
	isAccepted := !slices.ContainsFunc(m.listSegments(), func(reference segment.Reference) bool {
		return m.segments.IsLost(reference) && !m.segments.IsLossAccepted(reference.Hash)
	})
	peers, unansweredCount := m.listOtherReplicas(), 0
	for _, member := range peers {
		for _, selected := range ranges {
			listContext, cancel := context.WithTimeout(ctx, timeout)
			response, listErr := m.newHistoryClient(member).ListMissingHistory(listContext, &fedfencev1.ListMissingHistoryRequest{UnlistedRange: selected})
			if cancel(); listErr != nil {
				unansweredCount++
				break
			}
			for files := response.GetUnlistedFiles().GetFiles(); len(files) > 0 && err == nil; files = files[1:] {
				request := &fedfencev1.FetchModelRequest{StudyId: selected.GetStudyId(), File: files[0]}
				err = m.models.CopyModelFile(request.StudyId, request.File, func() ([]byte, error) { return m.fetchPeerModel(ctx, member, request) })
			}
		}
	}
	if err == nil && unansweredCount > 0 && (!isAccepted || !segment.ConfirmsAcceptedLoss(len(peers), unansweredCount)) {
		return fmt.Errorf("%d of %d peers did not list their files of the models that only lost segments name", unansweredCount, len(peers))
	}
	return err
}
