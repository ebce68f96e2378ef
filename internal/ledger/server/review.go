package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
)

func (s studyService) ReviewStudy(ctx context.Context, request *fedfencev1.ReviewStudyRequest) (*fedfencev1.ReviewStudyResponse, error) {
	if _, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Validity: request.GetValidity(), Kind: &fedfencev1.Command_Review{Review: request.GetReview()},
	}); err != nil {
		return nil, err
	}
	study, err := s.readStudy(ctx, request.GetReview().GetStudyId())
	return &fedfencev1.ReviewStudyResponse{Study: study}, err
}

func (s studyService) ListTerms(ctx context.Context, request *fedfencev1.ListTermsRequest) (*fedfencev1.ListTermsResponse, error) {
	terms, err := readWithinMemory(ctx, s.server, func(r *reader.Reader) ([]*fedfencev1.Terms, error) {
		return r.ListTerms(request.GetStudyId(), request.GetFirstVersion(), maxTermsListCount)
	})
	return &fedfencev1.ListTermsResponse{Terms: terms}, err
}

func (s studyService) GetClusterInfo(ctx context.Context, request *fedfencev1.GetClusterInfoRequest) (*fedfencev1.GetClusterInfoResponse, error) {
	if !request.GetCommitsTime() {
		return &fedfencev1.GetClusterInfoResponse{Cluster: s.getClusterInfo()}, nil
	}
	limits.GetCall(ctx).ReleaseSlot()
	if err := s.timeCommits.AwaitBarrier(ctx, 0, s.commitTime); err != nil {
		return nil, err
	}
	return &fedfencev1.GetClusterInfoResponse{CompleteBeforeMs: new(s.ledger.GetState().TimeMs), Cluster: s.getClusterInfo()}, nil
}

func (s *server) getClusterInfo() *fedfencev1.ClusterInfo {
	state := s.ledger.GetState()
	return state.GetClusterInfo(state.TimeMs)
}

func (s operatorService) MarkBenchmarkCluster(ctx context.Context, request *fedfencev1.MarkBenchmarkClusterRequest) (*fedfencev1.MarkBenchmarkClusterResponse, error) {
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_MarkBenchmarkCluster{MarkBenchmarkCluster: new(fedfencev1.MarkBenchmarkCluster)},
	})
	if s.ledger.GetState().IsBenchmark {
		err = nil
	}
	return &fedfencev1.MarkBenchmarkClusterResponse{}, err
}
