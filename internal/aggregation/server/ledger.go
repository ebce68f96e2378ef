package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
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
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// hedgeDelay lets a heartbeat take two more paths before its aggregator stops counting as ready. A heartbeat that usually takes longer waits longer.
	hedgeDelay = 300 * time.Millisecond
	// maxExtraRoundTrip is how much more distant than the leader a follower may be, and still take its place.
	maxExtraRoundTrip = 10 * time.Millisecond
	// maxMessageBytes admits the sum of the largest model: 8 bytes for each of 16 Mi parameters.
	maxMessageBytes = 160 << 20
)

// clientOptions disable compression, which costs more CPU time than it saves.
var clientOptions = connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxMessageBytes))

// replica is the client of one ledger replica.
type replica struct {
	address string
	rounds  fedfencev1connect.RoundServiceClient
	studies fedfencev1connect.StudyServiceClient
	// calls ends when the replica has failed a heartbeat, so that no call waits on it. A new one then replaces it.
	calls scope
}

// scope ends the contexts that are bound to it.
type scope struct {
	ctx context.Context
	end context.CancelFunc
}

// renewScope ends s, unless it is zero, and replaces it.
func (s *scope) renewScope() {
	if s.end != nil {
		s.end()
	}
	s.ctx, s.end = context.WithCancel(context.Background())
}

// bindContext returns a context that ends with ctx, with the scope, or after timeout. A timeout of 0 means none.
func (s *scope) bindContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	var cancel context.CancelFunc
	if timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, timeout)
	} else {
		ctx, cancel = context.WithCancel(ctx)
	}
	stop := context.AfterFunc(s.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}

// ledgerLink chooses the replica that an aggregator talks to: the result of choosePreferredMember, or else any replica that
// reaches the leader. A heartbeat is answered only once that replica has applied its position, so it also detects one that lags.
type ledgerLink struct {
	httpClient *http.Client
	// name and site are those of this aggregator.
	name, site string
	// links has each replica's heartbeats under its address. They include the path to a majority, unlike the probes under its name.
	links *node.LinkHealth
	// isUnreachable is set from a heartbeat that no replica answered until the next answer.
	isUnreachable atomic.Bool

	mu       sync.Mutex
	replicas []*replica
	// current takes new calls. preferred, which may be nil, becomes current when it answers a heartbeat.
	current, preferred *replica
	// leader and responder, which may be nil, are those of the last heartbeat.
	leader, responder *replica
	// streams ends when current changes.
	streams scope
}

func newLedgerLink(httpClient *http.Client, seeds []protocol.Server, name, site string, links *node.LinkHealth) *ledgerLink {
	link := &ledgerLink{httpClient: httpClient, name: name, site: site, links: links}
	for _, seed := range seeds {
		if r := link.getReplicaLocked(seed.Address); link.current == nil || site != "" && seed.Site == site {
			link.setCurrentLocked(r)
		}
	}
	return link
}

func (l *ledgerLink) getReplicaLocked(address string) *replica {
	if i := slices.IndexFunc(l.replicas, func(r *replica) bool { return r.address == address }); i >= 0 {
		return l.replicas[i]
	}
	r := newReplica(l.httpClient, address)
	r.calls.renewScope()
	l.replicas = append(l.replicas, r)
	return r
}

func newReplica(httpClient *http.Client, address string) *replica {
	return &replica{
		address: address,
		rounds:  fedfencev1connect.NewRoundServiceClient(node.ProgressClient{Client: httpClient}, "https://"+address, clientOptions),
		studies: fedfencev1connect.NewStudyServiceClient(node.ProgressClient{Client: httpClient}, "https://"+address, clientOptions),
	}
}

func (l *ledgerLink) getReplica(address string) *replica {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.getReplicaLocked(address)
}

func (l *ledgerLink) setCurrentLocked(r *replica) {
	if r != l.current {
		l.current = r
		l.streams.renewScope()
	}
}

// startCall returns the current replica, and a context that ends when that replica fails a heartbeat, or after timeout. A timeout of 0 means none.
func (l *ledgerLink) startCall(ctx context.Context, timeout time.Duration) (*replica, context.Context, context.CancelFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ctx, cancel := l.current.calls.bindContext(ctx, timeout)
	return l.current, ctx, cancel
}

// startStream returns the current replica, and a context that ends when another one becomes current.
func (l *ledgerLink) startStream() (*replica, context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current, l.streams.ctx
}

// heartbeatAttempt is the outcome of one call.
type heartbeatAttempt struct {
	*replica
	requestedAt time.Time
	response    *fedfencev1.HeartbeatResponse
	err         error
}

// orderReplicas returns the preferred replica unless it is in its backoff, the current one, and the others by the ends of their backoffs.
func (l *ledgerLink) orderReplicas() []*replica {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := []*replica{l.current}
	if l.preferred != nil && l.preferred != l.current && !time.Now().Before(l.getRetryTime(l.preferred)) {
		first = []*replica{l.preferred, l.current}
	}
	others := slices.DeleteFunc(slices.Clone(l.replicas), func(r *replica) bool { return slices.Contains(first, r) })
	slices.SortStableFunc(others, l.compareRetryTimes)
	return append(first, others...)
}

func (l *ledgerLink) getRetryTime(r *replica) time.Time {
	return l.links.GetLink(r.address, time.Now()).RetryTime
}

func (l *ledgerLink) compareRetryTimes(a, b *replica) int {
	return l.getRetryTime(a).Compare(l.getRetryTime(b))
}

// sendHeartbeat returns the first response and the time of its request, and chooses the replica for later calls. A slow attempt
// stays open while others are added. One that another has passed fails only after its silence timeout, so distance ends no call in progress.
func (l *ledgerLink) sendHeartbeat(ctx context.Context, request *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, time.Time, error) {
	// idle holds the replicas without an open attempt.
	idle, deadline := l.orderReplicas(), time.Now().Add(view.FreshnessBound)
	attempts, hedge := make(chan heartbeatAttempt, len(idle)), time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	// endAttempts has, for the latest attempt at each replica, a function that ends it at once or after its silence timeout.
	endAttempts := make(map[*replica]func(isImmediate bool))
	startAttempt := func() {
		if hedge.Reset(hedgeDelay); len(idle) == 0 {
			return
		}
		attempt, timeouts := heartbeatAttempt{replica: idle[0], requestedAt: time.Now()}, l.links.GetTimeouts(idle[0].address)
		if idle = idle[1:]; l.isUnreachable.Load() {
			// Replicas that start wait only briefly for known_position, so a silent replica must not delay it.
			hedge.Reset(retryDelay)
		} else {
			hedge.Reset(max(hedgeDelay, timeouts.RoundTrip*5/4))
		}
		ctx, cancel := context.WithDeadline(ctx, deadline)
		endAttempts[attempt.replica] = func(isImmediate bool) {
			if isImmediate {
				cancel()
			} else if ctx.Err() == nil {
				time.AfterFunc(timeouts.Silence-time.Since(attempt.requestedAt), cancel)
			}
		}
		go func() {
			attempt.response, attempt.err = attempt.rounds.Heartbeat(ctx, request)
			cancel()
			l.recordAttempt(attempt)
			attempts <- attempt
		}()
	}
	startAttempt()
	for failureCount := 0; ; {
		select {
		case <-hedge.C:
			startAttempt()
		case attempt := <-attempts:
			if attempt.err == nil {
				l.isUnreachable.Store(false)
				deposed := l.recordResponse(attempt)
				for r, endAttempt := range endAttempts {
					endAttempt(r == deposed)
				}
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

// getHeartbeatDelay returns the queueing delay of the heartbeats to the current replica.
// It subtracts their deviation, because a queue delays every heartbeat, and a busy replica only some.
func (l *ledgerLink) getHeartbeatDelay() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	link := l.links.GetLink(l.current.address, time.Now())
	return link.RoundTrip - link.RoundTripDeviation - link.BaseRoundTrip
}

// recordAttempt feeds the link health table. After a failure it ends the replica's calls, and leaves the replica.
func (l *ledgerLink) recordAttempt(attempt heartbeatAttempt) {
	call := l.links.StartCall(attempt.address, attempt.requestedAt)
	if attempt.err == nil {
		call.RecordReply(time.Now())
		return
	}
	call.RecordFailure(time.Now())
	l.mu.Lock()
	defer l.mu.Unlock()
	if attempt.calls.renewScope(); attempt.replica != l.current {
		return
	}
	if l.responder != nil && l.getRetryTime(l.responder).IsZero() {
		l.setCurrentLocked(l.responder)
	} else {
		l.setCurrentLocked(slices.MinFunc(l.replicas, l.compareRetryTimes))
	}
}

// recordResponse takes a heartbeat's first response. It returns the replica that has just lost the leadership, or nil.
func (l *ledgerLink) recordResponse(attempt heartbeatAttempt) (deposed *replica) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var leader, preferred *replica
	for _, member := range attempt.response.GetMembers() {
		if protocol.IsGateway(member.GetName()) {
			continue
		}
		if known := l.getReplicaLocked(member.GetAddress()); member.GetName() == attempt.response.GetLeader() {
			leader = known
		}
	}
	if member := l.choosePreferredMember(attempt.response); member != nil {
		preferred = l.getReplicaLocked(member.GetAddress())
	}
	if leader != l.leader {
		deposed = l.leader
	}
	l.leader, l.responder, l.preferred = leader, attempt.replica, preferred
	if attempt.replica == l.preferred || !l.getRetryTime(l.current).IsZero() {
		l.setCurrentLocked(attempt.replica)
	}
	return deposed
}

// choosePreferredMember spreads the aggregators over the followers and gateways of their own site, or else of the leader's,
// by rendezvous hashing. It returns the leader only if no other is as near, and nil if the reply names no member.
func (l *ledgerLink) choosePreferredMember(reply *fedfencev1.HeartbeatResponse) *fedfencev1.Member {
	members := slices.DeleteFunc(slices.Clone(reply.GetMembers()), func(member *fedfencev1.Member) bool {
		return !member.GetVoter() && !protocol.IsGateway(member.GetName())
	})
	leaderIndex := slices.IndexFunc(members, func(member *fedfencev1.Member) bool { return member.GetName() == reply.GetLeader() })
	if leaderIndex < 0 {
		return nil
	}
	leader, now := members[leaderIndex], time.Now()
	leaderRoundTrip := l.links.GetLink(leader.GetName(), now).BaseRoundTrip
	computePenalty := func(member *fedfencev1.Member) (penalty int) {
		// Probes measure the voters, also where no site is configured.
		link := l.links.GetLink(member.GetName(), now)
		for _, hasFault := range []bool{
			link.IsUnreachable || now.Before(l.links.GetLink(member.GetAddress(), now).RetryTime),
			member.GetSite() != l.site, member.GetSite() != l.site && member.GetSite() != leader.GetSite(),
			leaderRoundTrip > 0 && link.BaseRoundTrip > leaderRoundTrip+maxExtraRoundTrip, member == leader,
		} {
			if penalty *= 2; hasFault {
				penalty++
			}
		}
		return penalty
	}
	computeScore := func(member *fedfencev1.Member) []byte {
		return new(sha256.Sum256([]byte(l.name + " " + member.GetName())))[:]
	}
	return slices.MinFunc(members, func(a, b *fedfencev1.Member) int {
		return cmp.Or(cmp.Compare(computePenalty(a), computePenalty(b)), bytes.Compare(computeScore(a), computeScore(b)))
	})
}
