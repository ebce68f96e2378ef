package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	followKeepaliveInterval = 900 * time.Millisecond
	// followLeaderlessTimeout outlasts an election. After it, the aggregator is
	// better served by another replica.
	followLeaderlessTimeout = 1500 * time.Millisecond
)

type roundService struct{ *server }

func (s roundService) Follow(ctx context.Context, request *fedfencev1.FollowRequest, stream *connect.ServerStream[fedfencev1.FollowResponse]) error {
	position, leaderSeenTime := request.GetAfterPosition(), time.Now()
	s.streams.streamCount.Add(1)
	defer s.streams.streamCount.Add(-1)
	send := stream.Send
	if !request.GetAcceptsMandateBlocks() {
		send = reader.ExpandMandateBlocks(send)
	}
	for {
		studiesChanged := s.ledger.WatchStudies()
		var err error
		if position, err = s.ledger.SendChanges(ctx, position, send); err != nil {
			return err
		}
		timeMs, _ := s.replica.GetLedgerTime()
		s.streams.awaitTurn(ctx, getCaller(ctx).Name, findFirstCloseMs(s.ledger.ListStudies())-timeMs, studiesChanged)
		waitCtx, cancel := context.WithTimeout(ctx, followKeepaliveInterval)
		err = s.ledger.WaitForPosition(waitCtx, position+1)
		cancel()
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil && !errors.Is(err, context.DeadlineExceeded):
			return err
		case err == nil || s.hasLeader():
			leaderSeenTime = time.Now()
		case time.Since(leaderSeenTime) > followLeaderlessTimeout:
			return rpcerror.ErrNoLeader
		}
	}
}

func (s *server) hasLeader() bool {
	status := s.replica.GetStatus()
	return status.GetServing() && status.GetLeader() != ""
}

func (s roundService) Heartbeat(ctx context.Context, request *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, error) {
	if !s.replica.IsServing() {
		s.replica.ObservePosition(request.GetKnownPosition())
		return nil, rpcerror.ErrRecovering
	}
	if presence := request.GetPresence(); presence != nil {
		presence.Name = getCaller(ctx).Name
	}
	defer s.streams.recordHeartbeat(getCaller(ctx).Name)
	return s.sendHeartbeat(ctx, request)
}

func (s roundService) Commit(ctx context.Context, request *fedfencev1.CommitRequest) (*fedfencev1.CommitResponse, error) {
	switch request.GetCommand().GetKind().(type) {
	case *fedfencev1.Command_AcquireEpoch, *fedfencev1.Command_OpenRound, *fedfencev1.Command_Publish, *fedfencev1.Command_AbortRound:
	default:
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "command must be acquire_epoch, open_round, publish or abort_round")
	}
	if request.GetAcceptsPending() && s.isPublicationPending(ctx, request.GetCommand().GetPublish()) {
		return &fedfencev1.CommitResponse{IsPending: true}, nil
	}
	if open := request.GetCommand().GetOpenRound(); open != nil {
		// The rule is part of the record, so earlier records replay unchanged. It does not depend on the coordinator's release.
		open.EstimatesPrivateCount = s.estimatesPrivateCounts()
	}
	result, err := s.proposeAsCaller(ctx, request.GetCommand())
	if err != nil {
		return nil, err
	}
	return &fedfencev1.CommitResponse{Rejection: result.GetRejection(), Position: result.GetRecord().GetPosition()}, nil
}

func (s roundService) Hold(ctx context.Context, request *fedfencev1.HoldRequest) (*fedfencev1.HoldResponse, error) {
	return s.replica.RequestHold(ctx, request)
}

func (s roundService) StageModel(ctx context.Context, request *fedfencev1.StageModelRequest) (*fedfencev1.StageModelResponse, error) {
	stage := func() error {
		return s.models.StageModelWithManifest(request.GetStudyId(), request.GetRound(), request.GetModel(), request.GetManifest())
	}
	sizeBytes := len(request.GetModel())
	if derivation := request.GetDerivation(); derivation != nil {
		sizeBytes = tensor.MaxModelSize
		stage = func() error {
			return s.models.StageDerivation(ctx, request.GetStudyId(), request.GetRound(), derivation, request.GetManifest())
		}
	}
	holder, err := s.stageModel(ctx, sizeBytes, stage)
	if errors.Is(err, modelstore.ErrRoundNotOpened) {
		// The coordinator saw the round open, so this replica only lags.
		if err := s.awaitBarrier(ctx); err != nil {
			return nil, err
		}
		holder, err = s.stageModel(ctx, sizeBytes, stage)
	}
	if errors.Is(err, modelstore.ErrRoundNotOpened) {
		return nil, rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_WRONG_ROUND,
			"study %d has no round %d", request.GetStudyId(), request.GetRound())
	}
	if err != nil {
		return nil, err
	}
	return &fedfencev1.StageModelResponse{Holder: holder}, nil
}
