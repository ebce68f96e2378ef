package server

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
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxRepairBytes admits a segment of the largest manifests.
	maxRepairBytes     = auditindex.BlockSize * manifestRequestBytes
	maxListedLostCount = 100_000
	// surveyTimeout is short, because a survey only orders a repair.
	surveyTimeout = 500 * time.Millisecond
)

type historyService struct{ *server }

func getHashPrefix(hash segment.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func (s historyService) ListMissingHistory(_ context.Context, request *fedfencev1.ListMissingHistoryRequest) (*fedfencev1.ListMissingHistoryResponse, error) {
	response := &fedfencev1.ListMissingHistoryResponse{FirstMissingVersions: s.models.ListBacklogs()}
	for _, reference := range s.segments.ListMissing(s.listSegments()) {
		response.SegmentHashPrefixes = append(response.SegmentHashPrefixes, getHashPrefix(reference.Hash))
	}
	for _, first := range request.GetModelBlocks() {
		// A replica that lost only its database has files whose versions it has yet to apply.
		if !s.replica.IsServing() {
			return nil, errRecovering
		}
		mask, err := s.models.GetFileMask(first.GetStudyId(), first.GetVersion())
		if err != nil {
			return nil, err
		}
		response.FileMasks = append(response.FileMasks, mask)
	}
	return response, nil
}

func (s *server) newHistoryClient(member *fedfencev1.Member) fedfencev1connect.HistoryServiceClient {
	if member.GetName() == s.name {
		return historyService{s}
	}
	return fedfencev1connect.NewHistoryServiceClient(s.peerClient, "https://"+member.GetAddress(), connect.WithReadMaxBytes(modelRequestBytes))
}

// surveyPeers returns what each other replica lacks, or nil for one that does not answer.
func (s *server) surveyPeers(ctx context.Context) []*fedfencev1.ListMissingHistoryResponse {
	return s.sendSurvey(ctx, &fedfencev1.ListMissingHistoryRequest{}, surveyTimeout)
}

func (s *server) sendSurvey(ctx context.Context, request *fedfencev1.ListMissingHistoryRequest, timeout time.Duration) []*fedfencev1.ListMissingHistoryResponse {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members := s.listOtherReplicas()
	responses := make([]*fedfencev1.ListMissingHistoryResponse, len(members))
	var calls sync.WaitGroup
	for i, member := range members {
		calls.Go(func() {
			responses[i], _ = s.newHistoryClient(member).ListMissingHistory(ctx, request)
		})
	}
	calls.Wait()
	return responses
}

func (s historyService) ListLostHistory(context.Context, *fedfencev1.ListLostHistoryRequest) (*fedfencev1.ListLostHistoryResponse, error) {
	firstModels, err := s.ledger.ListModelSegments()
	if err != nil {
		return nil, err
	}
	models := s.models.ListLostModels()
	response := &fedfencev1.ListLostHistoryResponse{Models: models[:min(len(models), maxListedLostCount)]}
	for _, reference := range s.listSegments() {
		if s.segments.IsLost(reference) && len(response.Segments) < maxListedLostCount {
			response.Segments = append(response.Segments, &fedfencev1.LostSegment{Hash: reference.Hash[:], TimeMs: reference.TimeMs, FirstModel: firstModels[reference.Hash]})
		}
	}
	return response, nil
}

func (s historyService) RepairHistory(ctx context.Context, request *fedfencev1.RepairHistoryRequest) (*fedfencev1.RepairHistoryResponse, error) {
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	hash := sha256.Sum256(request.GetData())
	if model := request.GetModel(); model != nil {
		err := s.models.StoreCommittedModel(model.GetStudyId(), model.GetVersion(), request.GetData())
		if errors.Is(err, modelstore.ErrNotCommitted) || errors.Is(err, modelstore.ErrWrongModel) {
			return nil, rejectRequest(reasonNotFound, "study %d has no version %d with model hash %x", model.GetStudyId(), model.GetVersion(), hash)
		} else if err != nil {
			return nil, err
		}
		return &fedfencev1.RepairHistoryResponse{}, s.recordModelRepair(ctx, model.GetStudyId(), model.GetVersion())
	}
	for _, reference := range s.listSegments() {
		if reference.Hash == hash {
			if err := s.segments.StoreSegment(reference, request.GetData()); err != nil {
				return nil, err
			}
			return &fedfencev1.RepairHistoryResponse{}, s.recordSegmentRepair(ctx, reference)
		}
	}
	return nil, rejectRequest(reasonNotFound, "ledger has no segment with hash %x", hash)
}

func (s historyService) AcceptHistoryLoss(ctx context.Context, request *fedfencev1.AcceptHistoryLossRequest) (*fedfencev1.AcceptHistoryLossResponse, error) {
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_AcceptHistoryLoss{AcceptHistoryLoss: request.GetLoss()}})
	return &fedfencev1.AcceptHistoryLossResponse{}, err
}

// describeHistory sets the fields of status that count copies. A gateway keeps no models.
func (s *server) describeHistory(status *fedfencev1.ReplicaStatus) *fedfencev1.ReplicaStatus {
	return s.describeHistoryThrough(status, s.ledger.ListStudies(), time.Time{})
}

// describeHistoryThrough counts the models through the heads of studies, and needs a check of the files after minCheckTime.
func (s *server) describeHistoryThrough(status *fedfencev1.ReplicaStatus, studies []*fedfencev1.Study, minCheckTime time.Time) *fedfencev1.ReplicaStatus {
	s.fileChecks.expireAfterRepairs(s.ledger.GetSegmentStore().HasSegment)
	status.FilesUnchecked = !s.fileChecks.requestCheck(minCheckTime) // The counts must follow the check.
	state, references := s.ledger.GetState(), s.listSegments()
	if status.SegmentCount = uint64(len(references)); len(state.AcceptedLosses) > 0 {
		references = slices.DeleteFunc(slices.Clone(references), func(reference segment.Reference) bool {
			return state.AcceptedLosses[statemachine.HistoryItem{Hash: reference.Hash}] && s.segments.IsLost(reference)
		})
	}
	counts := s.segments.CountCopies(references)
	status.LocalSegmentCount, status.UploadedSegmentCount = counts.Local, counts.Uploaded
	status.MissingSegmentCount, status.LostSegmentCount, status.AcceptedLossCount = counts.Missing, counts.Lost, status.GetSegmentCount()-counts.Total
	if !protocol.IsGateway(s.name) {
		var lost []*fedfencev1.LostModel
		status.MissingModelCount, lost = s.models.DescribeMissingModels(studies)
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
	status.FilesUnchecked = status.GetFilesUnchecked() || slices.ContainsFunc(s.listSegments(), s.needsSalvage)
	status.ModelsMissing = !status.GetServing() || status.GetFilesUnchecked() || status.GetMissingModelCount() > 0 || counts.Missing > 0
	status.DiskReserved = s.replica.CheckDiskSpace(0) != nil
	status.ObjectStoreFailing = s.isObjectStoreFailing.Load()
	return status
}
