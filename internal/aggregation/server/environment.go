package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/batchverify"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// subtractionPollInterval is a quarter of the shortest timeout of a collection from a ready aggregator.
const subtractionPollInterval = 250 * time.Millisecond

// A call for quota is late after the round's duration divided by quotaDelayDivisor. A small cohort needs about ten in a row.
const quotaDelayDivisor = 100

// environment implements aggregator.Environment and coordinator.Environment over the network.
type environment struct {
	*server
	verifier batchverify.Verifier
	// flights merges concurrent fetches of one model.
	flights singleflight.Group
	// models maps a study ID to its latest *cachedModel.
	models sync.Map
	// quotaLocks maps a study ID to the *semaphore.Weighted that orders its quota requests.
	quotaLocks sync.Map
	probes     probeSchedule
}

type cachedModel struct {
	hash protocol.Hash
	file []byte
}

func (*environment) ReadClock() time.Time { return time.Now() }

func (e *environment) VerifySignature(message protocol.SignedMessage) bool {
	return e.verifier.VerifySignature(message)
}

func (e *environment) FetchParentModel(ctx context.Context, round *fedfencev1.Round) ([]byte, error) {
	if cached, ok := e.models.Load(round.GetStudyId()); ok && bytes.Equal(cached.(*cachedModel).hash[:], round.GetParentModelHash()) {
		return cached.(*cachedModel).file, nil
	}
	file, err, _ := e.flights.Do(fmt.Sprint("model ", round.GetStudyId(), round.GetParentVersion()), func() (any, error) {
		// A parameter has a float32 and at most two moments.
		const bytesPerParameter = 12
		ctx, stop := node.WithProgressTimeout(ctx, getTransferTimeout(e.coordinator.GetTimeouts(), bytesPerParameter*int(e.view.GetStudy(round.GetStudyId()).GetParameterCount())))
		defer stop()
		replica, ctx, cancel := e.ledger.startCall(ctx, 0)
		defer cancel()
		response, err := replica.studies.GetModel(ctx, &fedfencev1.GetModelRequest{StudyId: round.GetStudyId(), Version: new(round.GetParentVersion())})
		if err != nil {
			return nil, err
		}
		if model := e.cacheModel(round.GetStudyId(), response.GetModel()); !bytes.Equal(model.hash[:], round.GetParentModelHash()) {
			return nil, fmt.Errorf("%s returned a model that does not match its hash", replica.address)
		}
		return response.GetModel(), nil
	})
	if err != nil {
		return nil, err
	}
	return file.([]byte), nil
}

// cacheModel may be given a candidate, because the cache is read only by the hash of a committed version.
func (e *environment) cacheModel(studyID uint32, file []byte) *cachedModel {
	model := &cachedModel{sha256.Sum256(file), file}
	e.models.Store(studyID, model)
	return model
}

func (e *environment) StageModel(ctx context.Context, request *fedfencev1.StageModelRequest) ([]*fedfencev1.ModelHolder, error) {
	holders, err := e.ledger.stageModel(ctx, e.view.GetPresence().Replicas, e.coordinator.GetTimeouts(), request)
	if err != nil {
		for _, member := range e.view.GetPresence().Replicas {
			e.probes.recordCall(member.GetName(), err)
		}
		return nil, err
	}
	if derivation := request.GetDerivation(); derivation != nil {
		// Hashing a large model again would lengthen the hold.
		e.models.Store(request.GetStudyId(), &cachedModel{protocol.Hash(derivation.GetModelHash()), request.GetModel()})
	} else {
		e.cacheModel(request.GetStudyId(), request.GetModel())
	}
	return holders, nil
}

func (e *environment) CommitCommand(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	requestID := protocol.NewID()
	command.RequestId = requestID[:]
	for {
		replica, callContext, cancel := e.ledger.startCall(ctx, e.coordinator.GetTimeouts().GetLedgerTimeout())
		response, err := replica.rounds.Commit(callContext, &fedfencev1.CommitRequest{Command: command, AcceptsPending: true})
		if cancel(); !response.GetIsPending() {
			return response, err
		}
	}
}

func (e *environment) RequestHold(ctx context.Context, request *fedfencev1.HoldRequest) (*fedfencev1.HoldResponse, error) {
	replica, ctx, cancel := e.ledger.startCall(ctx, e.coordinator.GetTimeouts().GetLedgerTimeout())
	defer cancel()
	return replica.rounds.Hold(ctx, request)
}

func (e *environment) RenewHold(ctx context.Context, request *fedfencev1.HoldRequest) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for timeutil.Sleep(ctx, coordinator.HoldRenewalInterval) == nil {
			_, _ = e.RequestHold(ctx, request) // Without the hold, Publish may only be rejected.
		}
	}()
	return stop
}

func (*environment) StartTask(task func(context.Context)) { go task(context.Background()) }

func (e *environment) RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	study := e.view.GetStudy(request.GetStudyId())
	name := study.GetCoordinator()
	peer, ok := e.view.GetPresence().FindAggregator(name)
	if !ok || !peer.IsReady() {
		return nil, fmt.Errorf("coordinator %q is not ready", name)
	}
	timeouts := e.coordinator.GetTimeouts()
	ctx, cancel := context.WithTimeout(ctx, timeouts.GetQuotaTimeout())
	defer cancel()
	// A short round fills in time only if its calls do not queue behind the device port, which the governor cannot see.
	roundDuration := time.Duration(study.GetConfig().GetDurationMs()) * time.Millisecond
	defer time.AfterFunc(roundDuration/quotaDelayDivisor+2*timeouts.RoundTrip, governor.RequestCores).Stop()
	response, err := e.peers.getClient(peer).RequestQuota(ctx, request)
	e.probes.recordCall(peer.Name, err)
	return response, err
}

func (e *environment) ReturnQuota(ctx context.Context, peers []view.Peer, request *fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaUsage {
	var mu sync.Mutex
	var usages []*fedfencev1.QuotaUsage
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, e.links.GetTimeouts(peer.Name).GetRecountTimeout())
			defer cancel()
			response, err := e.peers.getClient(peer).ReturnQuota(ctx, request)
			if e.probes.recordCall(peer.Name, err); err == nil {
				mu.Lock()
				defer mu.Unlock()
				usages = append(usages, response.GetUsage())
			}
		})
	}
	calls.Wait()
	return usages
}

func (e *environment) CollectShares(ctx context.Context, calls []coordinator.CollectCall) []*fedfencev1.CollectResponse {
	responses := make([]*fedfencev1.CollectResponse, len(calls))
	var running sync.WaitGroup
	for i, call := range calls {
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, call.MaxDuration)
			defer cancel()
			ctx = e.links.ObserveActivity(ctx, call.Peer.Name)
			collectContext, stop := node.WithProgressTimeout(ctx, call.Timeout)
			defer stop()
			go e.watchSubtractions(ctx, call, func() { node.RecordProgress(collectContext) })
			response, err := e.peers.getClient(call.Peer).Collect(collectContext, call.Request)
			if e.probes.recordCall(call.Peer.Name, err); err != nil && call.Peer.IsReady() {
				e.config.Logger.Warn("aggregator left out of a round", "aggregator", call.Peer.Name,
					"study_id", call.Request.GetStudyId(), "round", call.Request.GetRound(), "error", err)
			}
			responses[i] = response
		})
	}
	running.Wait()
	return responses
}

// watchSubtractions counts a peer's subtractions as progress of call, until ctx ends. On a slow disk they outlast any fixed timeout.
func (e *environment) watchSubtractions(ctx context.Context, call coordinator.CollectCall, recordProgress func()) {
	request := &fedfencev1.GetProgressRequest{StudyId: call.Request.GetStudyId(), Round: call.Request.GetRound(), OmitsBitmaps: true}
	for subtractionCount := uint64(0); timeutil.Sleep(ctx, subtractionPollInterval) == nil; {
		if progress, _ := e.peers.getClient(call.Peer).GetProgress(ctx, request); progress.GetSubtractionCount() > subtractionCount {
			subtractionCount = progress.GetSubtractionCount()
			recordProgress()
		}
	}
}
