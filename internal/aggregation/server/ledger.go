package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// hedgeDelay lets a heartbeat take two more paths before its aggregator stops counting as ready.
	hedgeDelay = 300 * time.Millisecond
	// leaderAvoidTime is how long after a failure the leader is reached through another replica.
	leaderAvoidTime = 5 * time.Second
	// maxMessageBytes admits the sum of the largest model: 8 bytes for each of 16 Mi parameters.
	maxMessageBytes = 160 << 20
)

// clientOptions disable compression, which costs more CPU time than it saves.
var clientOptions = connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxMessageBytes))

// replica is the client of one ledger replica.
type replica struct {
	address  string
	rounds   fedfencev1connect.RoundServiceClient
	studies  fedfencev1connect.StudyServiceClient
	failedAt time.Time
}

// session is the use of one replica for all ledger calls. Ending it cancels
// them, so that no call waits on a replica that has stopped answering heartbeats.
type session struct {
	*replica
	ctx context.Context
	end context.CancelFunc
}

// ledgerLink chooses the replica that an aggregator talks to: the leader if it
// is reachable, and otherwise any replica that reaches it.
type ledgerLink struct {
	httpClient *http.Client
	// isUnreachable is set from a heartbeat that no replica answered until the next answer.
	isUnreachable atomic.Bool

	mu       sync.Mutex
	replicas []*replica
	current  session
}

func newLedgerLink(httpClient *http.Client, seeds []protocol.Server) *ledgerLink {
	link := &ledgerLink{httpClient: httpClient}
	for _, seed := range seeds {
		link.getReplicaLocked(seed.Address)
	}
	link.startSessionLocked(link.replicas[0])
	return link
}

func (l *ledgerLink) getReplicaLocked(address string) *replica {
	if i := slices.IndexFunc(l.replicas, func(r *replica) bool { return r.address == address }); i >= 0 {
		return l.replicas[i]
	}
	r := l.newReplica(address)
	l.replicas = append(l.replicas, r)
	return r
}

func (l *ledgerLink) newReplica(address string) *replica {
	return &replica{
		address: address,
		rounds:  fedfencev1connect.NewRoundServiceClient(node.ProgressClient{Client: l.httpClient}, "https://"+address, clientOptions),
		studies: fedfencev1connect.NewStudyServiceClient(node.ProgressClient{Client: l.httpClient}, "https://"+address, clientOptions),
	}
}

func (l *ledgerLink) getReplica(address string) *replica {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.getReplicaLocked(address)
}

func (l *ledgerLink) startSessionLocked(r *replica) {
	if l.current.end != nil {
		l.current.end()
	}
	ctx, end := context.WithCancel(context.Background())
	l.current = session{r, ctx, end}
}

// startCall returns the current replica, and a context that ends with the
// session or after timeout. A timeout of 0 means none.
func (l *ledgerLink) startCall(ctx context.Context, timeout time.Duration) (*replica, context.Context, context.CancelFunc) {
	l.mu.Lock()
	current := l.current
	l.mu.Unlock()
	var cancel context.CancelFunc
	if timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, timeout)
	} else {
		ctx, cancel = context.WithCancel(ctx)
	}
	stop := context.AfterFunc(current.ctx, cancel)
	return current.replica, ctx, func() { stop(); cancel() }
}

// heartbeatAttempt is the outcome of one call.
type heartbeatAttempt struct {
	*replica
	requestedAt time.Time
	response    *fedfencev1.HeartbeatResponse
	err         error
}

// sendHeartbeat returns the first response and the time of its request, and chooses the replica for later calls.
// A slow attempt stays open while others are added, so load or an election alone ends no call in progress.
func (l *ledgerLink) sendHeartbeat(ctx context.Context, request *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, view.FreshnessBound)
	defer cancel()
	l.mu.Lock()
	// idle holds the replicas without an open attempt: the current one, and then the others by their last failure.
	idle := slices.DeleteFunc(slices.Clone(l.replicas), func(r *replica) bool { return r == l.current.replica })
	slices.SortStableFunc(idle, compareFailureTimes)
	idle = slices.Insert(idle, 0, l.current.replica)
	l.mu.Unlock()
	attempts, hedge := make(chan heartbeatAttempt, len(idle)), time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	delay := hedgeDelay
	if l.isUnreachable.Load() {
		// Replicas that start wait only briefly for known_position, so a silent replica must not delay it.
		delay = retryDelay
	}
	startAttempt := func() {
		if hedge.Reset(delay); len(idle) > 0 {
			attempt := heartbeatAttempt{replica: idle[0], requestedAt: time.Now()}
			idle = idle[1:]
			go func() {
				attempt.response, attempt.err = attempt.rounds.Heartbeat(ctx, request)
				attempts <- attempt
			}()
		}
	}
	startAttempt()
	for failureCount := 0; ; {
		select {
		case <-hedge.C:
			startAttempt()
		case attempt := <-attempts:
			if l.recordAttempt(attempt); attempt.err == nil {
				l.isUnreachable.Store(false)
				return attempt.response, attempt.requestedAt, nil
			}
			idle = append(idle, attempt.replica)
			switch failureCount++; {
			case failureCount < cap(attempts):
				startAttempt()
			case len(idle) < cap(attempts):
				hedge.Reset(retryDelay)
			default:
				l.isUnreachable.Store(true)
				return nil, time.Time{}, fmt.Errorf("heartbeat to %s: %w", attempt.address, attempt.err)
			}
		}
	}
}

func compareFailureTimes(a, b *replica) int { return a.failedAt.Compare(b.failedAt) }

// recordAttempt leaves the current replica if it has failed, if a later attempt has passed it, or for the leader.
func (l *ledgerLink) recordAttempt(attempt heartbeatAttempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := attempt.replica
	if attempt.err != nil {
		if attempt.failedAt = time.Now(); next != l.current.replica {
			return
		}
		l.startSessionLocked(slices.MinFunc(l.replicas, compareFailureTimes))
		return
	}
	if next != l.current.replica {
		l.current.failedAt = time.Now()
	}
	for _, member := range attempt.response.GetMembers() {
		if protocol.IsGateway(member.GetName()) {
			continue
		}
		known := l.getReplicaLocked(member.GetAddress())
		if member.GetName() == attempt.response.GetLeader() && time.Since(known.failedAt) > leaderAvoidTime {
			next = known
		}
	}
	if next != l.current.replica {
		l.startSessionLocked(next)
	}
}

// stageModel sends the request to every voter and returns once a majority has
// fsynced the model. The other transfers continue, which spares their repair.
// Of a request with a derivation it sends only that, to the voters that have the earlier terms.
func (l *ledgerLink) stageModel(ctx context.Context, members []*fedfencev1.Member, request *fedfencev1.StageModelRequest) ([]*fedfencev1.ModelHolder, error) {
	type outcome struct {
		holder *fedfencev1.ModelHolder
		err    error
	}
	voters := slices.DeleteFunc(slices.Clone(members), func(member *fedfencev1.Member) bool { return !member.GetVoter() })
	outcomes := make(chan outcome, len(voters))
	derivation := request.GetDerivation()
	timeout := getTransferTimeout(len(request.GetModel()) + len(derivation.GetLastTerm()))
	if derivation != nil {
		request = &fedfencev1.StageModelRequest{StudyId: request.GetStudyId(), Round: request.GetRound(), Derivation: derivation, Manifest: request.GetManifest()}
	}
	for _, voter := range voters {
		isVoter := func(holder *fedfencev1.ModelHolder) bool { return holder.GetRaftId() == voter.GetRaftId() }
		if len(derivation.GetTermHashes()) > 1 && !slices.ContainsFunc(derivation.GetTermHolders(), isVoter) {
			outcomes <- outcome{err: fmt.Errorf("%s lacks the earlier terms", voter.GetName())}
			continue
		}
		go func() {
			response, err := l.stageAtReplica(ctx, voter.GetAddress(), request, timeout)
			outcomes <- outcome{response.GetHolder(), err}
		}()
	}
	var holders []*fedfencev1.ModelHolder
	var errs []error
	for 2*len(holders) <= len(voters) {
		if 2*len(errs) >= len(voters) {
			return nil, fmt.Errorf("%d of %d voters did not store the model: %w", len(errs), len(voters), errors.Join(errs...))
		}
		if o := <-outcomes; o.err != nil {
			errs = append(errs, o.err)
		} else {
			holders = append(holders, o.holder)
		}
	}
	return holders, nil
}

// stageAtReplica also counts the replica's answers to keepalives as progress, because no byte moves during its fsyncs.
func (l *ledgerLink) stageAtReplica(
	ctx context.Context, address string, request *fedfencev1.StageModelRequest, timeout time.Duration,
) (*fedfencev1.StageModelResponse, error) {
	// maxSyncTime lets two stagings fail, and a successor publish, within the shortest publication window.
	const keepaliveInterval, maxSyncTime = 500 * time.Millisecond, 8 * time.Second
	stageContext, stop := node.WithProgressTimeout(ctx, timeout)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, maxSyncTime)
	defer cancel()
	go func() {
		for timeutil.Sleep(ctx, keepaliveInterval) == nil && sendKeepalive(ctx, l.httpClient, address) == nil {
			node.RecordProgress(stageContext)
		}
	}()
	return l.getReplica(address).rounds.StageModel(stageContext, request)
}

// getTransferTimeout allows a replica 2 s, plus 1 s for every 10 MB, to read or store a model.
func getTransferTimeout(sizeBytes int) time.Duration {
	return 2*time.Second + time.Duration(sizeBytes)*100*time.Nanosecond
}
