package history

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxListedLostCount = 100_000
	// surveyTimeout is short, because a survey only orders a repair.
	surveyTimeout = 500 * time.Millisecond
)

// Service implements HistoryService.
type Service struct{ *Maintainer }

func getHashPrefix(hash segment.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func (m Service) ListMissingHistory(_ context.Context, request *fedfencev1.ListMissingHistoryRequest) (*fedfencev1.ListMissingHistoryResponse, error) {
	response := &fedfencev1.ListMissingHistoryResponse{FirstMissingVersions: m.models.ListBacklogs()}
	for _, reference := range m.segments.ListMissing(m.listSegments()) {
		response.SegmentHashPrefixes = append(response.SegmentHashPrefixes, getHashPrefix(reference.Hash))
	}
	if selected := request.GetUnlistedRange(); selected != nil {
		var err error
		if response.UnlistedFiles, err = m.models.ListModelFiles(selected); err != nil {
			return nil, err
		}
	}
	for _, first := range request.GetModelBlocks() {
		// A replica that lost only its database has files whose versions it has yet to apply.
		if !m.replica.IsServing() {
			return nil, rpcerror.ErrRecovering
		}
		mask, err := m.models.GetFileMask(first.GetStudyId(), first.GetVersion())
		if err != nil {
			return nil, err
		}
		response.FileMasks = append(response.FileMasks, mask)
	}
	return response, nil
}

func (m *Maintainer) newHistoryClient(member *fedfencev1.Member) fedfencev1connect.HistoryServiceClient {
	if member.GetName() == m.name {
		return Service{m}
	}
	return fedfencev1connect.NewHistoryServiceClient(m.config.PeerClient, "https://"+member.GetAddress(), connect.WithReadMaxBytes(limits.ModelRequestBytes))
}

// surveyPeers returns what each other replica lacks, or nil for one that does not answer.
func (m *Maintainer) surveyPeers(ctx context.Context) []*fedfencev1.ListMissingHistoryResponse {
	return m.sendSurvey(ctx, &fedfencev1.ListMissingHistoryRequest{}, surveyTimeout)
}

func (m *Maintainer) sendSurvey(ctx context.Context, request *fedfencev1.ListMissingHistoryRequest, timeout time.Duration) []*fedfencev1.ListMissingHistoryResponse {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members := m.listOtherReplicas()
	responses := make([]*fedfencev1.ListMissingHistoryResponse, len(members))
	var calls sync.WaitGroup
	for i, member := range members {
		calls.Go(func() {
			responses[i], _ = m.newHistoryClient(member).ListMissingHistory(ctx, request)
		})
	}
	calls.Wait()
	return responses
}

func (m Service) ListLostHistory(context.Context, *fedfencev1.ListLostHistoryRequest) (*fedfencev1.ListLostHistoryResponse, error) {
	firstModels, err := m.ledger.ListModelSegments()
	if err != nil {
		return nil, err
	}
	models := m.models.ListLostModels()
	response := &fedfencev1.ListLostHistoryResponse{Models: models[:min(len(models), maxListedLostCount)]}
	for _, reference := range m.listSegments() {
		if m.segments.IsLost(reference) && len(response.Segments) < maxListedLostCount {
			response.Segments = append(response.Segments, &fedfencev1.LostSegment{Hash: reference.Hash[:], TimeMs: reference.TimeMs, FirstModel: firstModels[reference.Hash]})
		}
	}
	return response, nil
}

func (m Service) RepairHistory(ctx context.Context, request *fedfencev1.RepairHistoryRequest) (*fedfencev1.RepairHistoryResponse, error) {
	if err := m.config.AwaitBarrier(ctx); err != nil {
		return nil, err
	}
	hash := sha256.Sum256(request.GetData())
	if model := request.GetModel(); model != nil {
		err := m.models.StoreCommittedModel(model.GetStudyId(), model.GetVersion(), request.GetData())
		if errors.Is(err, modelstore.ErrNotCommitted) || errors.Is(err, modelstore.ErrWrongModel) {
			return nil, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "study %d has no version %d with model hash %x", model.GetStudyId(), model.GetVersion(), hash)
		} else if err != nil {
			return nil, err
		}
		return &fedfencev1.RepairHistoryResponse{}, m.recordModelRepair(ctx, model.GetStudyId(), model.GetVersion())
	}
	for _, reference := range m.listSegments() {
		if reference.Hash == hash {
			if err := m.segments.StoreSegment(reference, request.GetData()); err != nil {
				return nil, err
			}
			return &fedfencev1.RepairHistoryResponse{}, m.recordSegmentRepair(ctx, reference)
		}
	}
	return nil, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "ledger has no segment with hash %x", hash)
}

func (m Service) AcceptHistoryLoss(ctx context.Context, request *fedfencev1.AcceptHistoryLossRequest) (*fedfencev1.AcceptHistoryLossResponse, error) {
	_, err := m.config.CommitAsCaller(ctx, &fedfencev1.Command{RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_AcceptHistoryLoss{AcceptHistoryLoss: request.GetLoss()}})
	return &fedfencev1.AcceptHistoryLossResponse{}, err
}

// DescribeHistory sets the fields of status that count copies. A gateway keeps no models.
func (m *Maintainer) DescribeHistory(status *fedfencev1.ReplicaStatus) *fedfencev1.ReplicaStatus {
	return m.describeHistoryThrough(status, m.ledger.ListStudies(), time.Time{})
}

// describeHistoryThrough counts the models through the heads of studies, and needs a check of the files after minCheckTime.
func (m *Maintainer) describeHistoryThrough(status *fedfencev1.ReplicaStatus, studies []*fedfencev1.Study, minCheckTime time.Time) *fedfencev1.ReplicaStatus {
	m.fileChecks.expireAfterRepairs(m.ledger.GetSegmentStore().HasSegment)
	status.FilesUnchecked = !m.fileChecks.requestCheck(minCheckTime) // The counts must follow the check.
	status.DataDamaged = m.replica.IsDataDamaged()
	state, references := m.ledger.GetState(), m.listSegments()
	if status.SegmentCount = uint64(len(references)); len(state.AcceptedLosses) > 0 {
		references = slices.DeleteFunc(slices.Clone(references), func(reference segment.Reference) bool {
			return state.AcceptedLosses[statemachine.HistoryItem{Hash: reference.Hash}] && m.segments.IsLost(reference)
		})
	}
	counts := m.segments.CountCopies(references)
	status.LocalSegmentCount, status.UploadedSegmentCount = counts.Local, counts.Uploaded
	status.MissingSegmentCount, status.LostSegmentCount, status.AcceptedLossCount = counts.Missing, counts.Lost, status.GetSegmentCount()-counts.Total
	if !protocol.IsGateway(m.name) {
		var lost []*fedfencev1.LostModel
		status.MissingModelCount, lost = m.models.DescribeMissingModels(studies)
		for _, model := range lost {
			if state.IsModelLossAccepted(model.GetStudyId(), model.GetVersion()) {
				status.MissingModelCount--
				status.AcceptedLossCount++
			} else {
				status.LostModelCount++
			}
		}
	}
	// This follows the counts, so it covers each segment that they report as lost.
	status.FilesUnchecked = status.GetFilesUnchecked() || slices.ContainsFunc(m.listSegments(), m.needsSalvage)
	status.ModelsMissing = !status.GetServing() || status.GetFilesUnchecked() || status.GetDataDamaged() || status.GetMissingModelCount() > 0 || counts.Missing > 0
	status.DiskReserved = m.replica.CheckDiskSpace(0) != nil
	status.ObjectStoreFailing = m.isObjectStoreFailing.Load()
	return status
}
