package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// step names a point in a round at which a scenario can intervene.
type step string

const (
	stepAcquireEpoch step = "acquire epoch"
	stepOpenRound    step = "open round"
	stepFetchModel   step = "fetch model"
	stepCollectSets  step = "collect sets"
	stepCollectSums  step = "collect sums"
	stepStageModel   step = "stage model"
	stepPublish      step = "publish"
	stepHold         step = "hold"
	stepAbortRound   step = "abort round"
)

// reachStep lets the scenario act before a call, and honors a pause or a crash that it causes.
func (p *process) reachStep(ctx context.Context, studyID uint32, s step) {
	if p.onStep != nil {
		p.suspendTask(ctx, p.onStep(p, studyID, s))
	}
}

// addRoundTrips lengthens a timeout of the simulated transport, which has no progress reports, by count of the longest round trip.
func (p *process) addRoundTrips(timeout time.Duration, count int) time.Duration {
	return timeout + time.Duration(count)*p.coordinator.GetTimeouts().RoundTrip
}

func (p *process) ReadClock() time.Time { return time.Unix(1, 0).Add(p.GetElapsedTime()) }

func (*process) VerifySignature(protocol.SignedMessage) bool { return true }

func (p *process) CommitCommand(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	switch kind := command.GetKind().(type) {
	case *fedfencev1.Command_AcquireEpoch:
		p.reachStep(ctx, kind.AcquireEpoch.GetStudyId(), stepAcquireEpoch)
	case *fedfencev1.Command_OpenRound:
		p.reachStep(ctx, kind.OpenRound.GetStudyId(), stepOpenRound)
	case *fedfencev1.Command_Publish:
		p.reachStep(ctx, kind.Publish.GetStudyId(), stepPublish)
	case *fedfencev1.Command_AbortRound:
		p.reachStep(ctx, kind.AbortRound.GetStudyId(), stepAbortRound)
	}
	command.RequestId, command.Actor = p.newRequestID(), p.name
	replica, commitTimeout := p.getReplica(), p.coordinator.GetTimeouts().GetLedgerTimeout()
	results, err := callNode(ctx, p, replica.Name, commitTimeout, func(reply func([]*fedfencev1.Result)) {
		p.ScheduleAction(commitTimeout, replica.ProposeCommands([]*fedfencev1.Command{command}, func(results []*fedfencev1.Result) {
			if command.GetPublish() == nil || !p.losesPublishReplies {
				reply(results)
			}
		}))
	})
	if err != nil {
		return nil, err
	}
	p.rejectionCounts[results[0].GetRejection().GetReason()]++
	return &fedfencev1.CommitResponse{Rejection: results[0].GetRejection(), Position: results[0].GetRecord().GetPosition()}, nil
}

func (p *process) RequestHold(ctx context.Context, request *fedfencev1.HoldRequest) (*fedfencev1.HoldResponse, error) {
	p.reachStep(ctx, request.GetStudyId(), stepHold)
	response, err := p.submitRequest(ctx, p.coordinator.GetTimeouts().GetLedgerTimeout(), &peerv1.Request{Kind: &peerv1.Request_Hold{Hold: request}})
	return response.GetHold(), err
}

func (p *process) FetchParentModel(ctx context.Context, round *fedfencev1.Round) ([]byte, error) {
	if timeMs, _ := p.view.GetTime(p.ReadClock()); timeMs >= round.GetCloseTimeMs() {
		p.reachStep(ctx, round.GetStudyId(), stepFetchModel)
	}
	replica := p.getReplica()
	var handleRequest func(reply func([]byte))
	handleRequest = func(reply func([]byte)) {
		if replica.IsPaused() { // The request waits in the socket.
			p.ScheduleAction(10*time.Millisecond, func() { handleRequest(reply) })
		} else if isAnswering(replica) {
			if model, _, err := p.stores[replica].ReadModel(context.Background(), round.GetStudyId(), round.GetParentVersion()); err == nil {
				reply(model)
			}
		}
	}
	return callNode(ctx, p, replica.Name, p.addRoundTrips(heartbeatTimeout, 2), handleRequest)
}

func (p *process) StageModel(ctx context.Context, request *fedfencev1.StageModelRequest) ([]*fedfencev1.ModelHolder, error) {
	p.reachStep(ctx, request.GetStudyId(), stepStageModel)
	var holders []*fedfencev1.ModelHolder
	err := p.awaitCallback(ctx, p.addRoundTrips(heartbeatTimeout, 2), func(finish func()) {
		for _, replica := range p.Replicas {
			sendRequest(p, replica.Name, func(reply func(*fedfencev1.ModelHolder)) {
				if isAnswering(replica) && request.GetStudyId() != p.brokenStudy && request.GetStudyId() != p.unstagedStudy &&
					p.stores[replica].StageModel(request.GetStudyId(), request.GetRound(), request.GetModel()) == nil {
					reply(getHolder(replica))
				}
			}, func(holder *fedfencev1.ModelHolder) {
				if holders = append(holders, holder); 2*len(holders) > len(p.Replicas) {
					finish()
				}
			})
		}
	})
	return slices.Clone(holders), err
}

// callPeers calls aggregators in parallel. The response of one that fails, or exceeds its timeout, is nil.
func callPeers[T any](ctx context.Context, p *process, names []string, timeouts []time.Duration, handle func(i int, peer *process) *T) []*T {
	responses, isPending := make([]*T, len(names)), slices.Repeat([]bool{true}, len(names))
	_ = p.awaitCallback(ctx, slices.Max(append(timeouts, 0))+time.Millisecond, func(finish func()) {
		for i, name := range names {
			receive := func(response *T) {
				if isPending[i] {
					responses[i], isPending[i] = response, false
				}
				if !slices.Contains(isPending, true) {
					finish()
				}
			}
			p.ScheduleAction(timeouts[i], func() { receive(nil) })
			sendRequest(p, name, func(reply func(*T)) {
				peer := p.findProcess(name)
				peer.deliverInput(func() { reply(handle(i, peer)) })
			}, receive)
		}
	})
	return slices.Clone(responses)
}

func (p *process) CollectShares(ctx context.Context, calls []coordinator.CollectCall) []*fedfencev1.CollectResponse {
	var names []string
	var timeouts []time.Duration
	for _, c := range calls {
		names, timeouts = append(names, c.Peer.Name), append(timeouts, c.Timeout)
	}
	if len(calls) > 0 {
		p.reachStep(ctx, calls[0].Request.GetStudyId(), map[bool]step{true: stepCollectSets, false: stepCollectSums}[calls[0].Request.GetBitmapsOnly()])
	}
	responses := callPeers(ctx, p, names, timeouts, func(i int, peer *process) *fedfencev1.CollectResponse {
		response, _ := peer.aggregator.CollectShare(calls[i].Request)
		return response
	})
	var maxDelay time.Duration
	for i, call := range calls {
		if p.getSumFailureDelay == nil || call.Peer.Name == p.name || len(responses[i].GetPackedSum()) == 0 {
			continue
		}
		if delay := p.getSumFailureDelay(p, call); delay > 0 {
			responses[i], maxDelay = nil, max(maxDelay, delay)
		}
	}
	if maxDelay > 0 {
		p.suspendTask(ctx, maxDelay)
	}
	return responses
}

func (p *process) ReturnQuota(ctx context.Context, peers []view.Peer, request *fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaUsage {
	var names []string
	var timeouts []time.Duration
	for _, peer := range peers {
		names, timeouts = append(names, peer.Name), append(timeouts, p.links.GetTimeouts(peer.Name).GetRecountTimeout())
	}
	usages := callPeers(ctx, p, names, timeouts, func(_ int, peer *process) *fedfencev1.QuotaUsage {
		return peer.aggregator.ReturnQuota(request).GetUsage()
	})
	return slices.DeleteFunc(usages, func(usage *fedfencev1.QuotaUsage) bool { return usage == nil })
}

func (p *process) StartTask(task func(context.Context)) { p.spawnTask(task) }

func (p *process) RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	name := p.view.GetStudy(request.GetStudyId()).GetCoordinator()
	response, err := callNode(ctx, p, name, p.coordinator.GetTimeouts().GetQuotaTimeout(), func(reply func(*fedfencev1.RequestQuotaResponse)) {
		peer := p.findProcess(name)
		peer.spawnTask(func(ctx context.Context) {
			response, _ := peer.coordinator.GrantQuota(ctx, request)
			reply(response)
		})
	})
	if response == nil {
		return nil, errors.Join(err, coordinator.ErrNotCoordinating)
	}
	return response, nil
}

// WaitForSignal polls, because a coroutine must not block on a channel.
func (p *process) WaitForSignal(signal <-chan struct{}, timeout time.Duration) bool {
	pollInterval := 3 * time.Millisecond
	if len(p.sites) > 0 {
		pollInterval += p.coordinator.GetTimeouts().RoundTrip / 4
	}
	for ctx, deadline := p.taskContext, p.GetElapsedTime()+timeout; p.GetElapsedTime() < deadline && p.suspendTask(ctx, pollInterval); {
		select {
		case <-signal:
			return true
		default:
		}
	}
	return false
}

func (p *process) RequestQuorumRead() {
	p.isReadRequested = true
	p.ScheduleAction(0, p.startHeartbeat)
}

func (p *process) SendBatch(peer view.Peer, batch mirror.Batch, _ *node.LinkCall, silenceTimeout time.Duration) (*fedfencev1.MirrorReply, error) {
	payloads := slices.Concat(batch.PayloadParts...)
	reply := callPeers(p.taskContext, p, []string{peer.Name}, []time.Duration{silenceTimeout}, func(_ int, receiver *process) *fedfencev1.MirrorReply {
		reply, err := receiver.aggregator.GetReplicator().ReceiveBatch(p.name, batch.Message, bytes.NewReader(payloads))
		p.checkNoError(err)
		return reply
	})[0]
	if reply == nil {
		return nil, errTimeout
	}
	return reply, nil
}

func (p *process) runAdoption(ctx context.Context) {
	for p.suspendTask(ctx, mirror.StepInterval) {
		p.aggregator.GetReplicator().RunAdoptionStep()
	}
}

func (p *process) runMirrorRepair(ctx context.Context) {
	for p.suspendTask(ctx, mirror.StepInterval) {
		p.aggregator.GetReplicator().RunRepairStep()
	}
}

// runUpload runs the simulation until p has decided an upload.
func (p *process) runUpload(upload *protocol.Upload) (refusal *protocol.Refusal) {
	isDecided := false
	p.spawnTask(func(context.Context) { refusal, isDecided = p.aggregator.HandleUpload(upload.Append(nil)), true })
	p.waitUntil("an upload is decided", func() bool { return isDecided })
	return refusal
}
