package poller

import (
	"errors"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

const (
	// minPendingTime passes before a pending connection is closed. From that delay its client infers overload.
	minPendingTime = 500 * time.Millisecond
	// acceptsPerSession bounds the share of a saturated server's time that goes to connections which it
	// then closes. Beyond it the kernel drops connection requests, at no cost to this process.
	acceptsPerSession = 2
	// maxAcceptsPerSession replaces it unless ordinary connections fill the pending queue. It keeps
	// the listen queue short, where a flood of false claims would delay every other client.
	maxAcceptsPerSession = 32
	// maxLagDelay is the time for which a lagging server leaves a connection pending.
	maxLagDelay = 250 * time.Millisecond
	// backlogAdmissionInterval gives new connections a minimum share beside a backlog.
	backlogAdmissionInterval = 5 * time.Millisecond
	// pendingPollInterval is the longest delay between a slot's release and its next use.
	pendingPollInterval = 5 * time.Millisecond
	// Claimants may exceed Config.MaxConnectionCount by one in reserveDivisor.
	reserveDivisor = 10
)

var errUnfoundedClaim = errors.New("connection claimed a priority that its rank does not have")

// pendingQueue holds the accepted connections that have no session yet. Each costs only its descriptor.
type pendingQueue struct {
	// ordinary is oldest first.
	ordinary []pendingConnection
	// The connections for which Interactive.ClaimsPriority is true are in verifiedClaims if their source is in verifiedSources.
	verifiedClaims, otherClaims claimQueue
	verifiedSources             verifiedSources
	// hasBacklog is set from an event of the listener until an accept finds it empty.
	hasBacklog bool
	// dropsRequests is the state of netconn.DropOrdinaryRequests.
	dropsRequests bool
	// isLagging is the latest result of Interactive.IsLagging.
	isLagging bool
	// backlogAdmissionTime is when the last ordinary connection could start during Interactive.HasBacklog.
	backlogAdmissionTime time.Time
	pacer                admission.Pacer
	firstBytes           [4 << 10]byte
}

type pendingConnection struct {
	descriptor int
	acceptTime time.Time
}

func (q *pendingQueue) countConnections() int {
	return len(q.ordinary) + q.verifiedClaims.count + q.otherClaims.count
}

func (q *pendingQueue) isEmpty() bool { return q.countConnections() == 0 }

// shedsOrdinaryConnections reports whether the pending queue is full, and ordinary is its longest part.
func (l *loop) shedsOrdinaryConnections() bool {
	q := &l.pending
	return q.countConnections() >= l.config.Interactive.MaxPendingCount && len(q.ordinary) >= max(q.verifiedClaims.count, q.otherClaims.count)
}

// getPollTimeout takes whether the last batch was full. No event announces pending connections.
func (q *pendingQueue) getPollTimeout(isBehind bool) time.Duration {
	switch {
	case q.isEmpty() && !q.hasBacklog:
		return sweepInterval
	case isBehind:
		return 0
	}
	return pendingPollInterval
}

func (l *loop) getReserveCount() int { return max(2, l.config.MaxConnectionCount/reserveDivisor) }

// admitConnections starts at most limit sessions, and returns their number. Claimants get half of them if others wait too.
func (l *loop) admitConnections(limit int) int {
	q := &l.pending
	var queueDelay time.Duration
	if getDelay := l.config.Interactive.GetQueueDelay; getDelay != nil {
		queueDelay = getDelay()
	}
	q.pacer.RefillTokens(time.Now(), queueDelay)
	q.isLagging = l.config.Interactive.IsLagging != nil && l.config.Interactive.IsLagging()
	ordinaryLimit := q.pacer.GetTokenCount()
	if hasBacklog := l.config.Interactive.HasBacklog; hasBacklog != nil && hasBacklog() {
		if ordinaryLimit = min(ordinaryLimit, 1, int(time.Since(q.backlogAdmissionTime)/backlogAdmissionInterval)); ordinaryLimit > 0 {
			q.backlogAdmissionTime = time.Now()
		}
	}
	count := l.acceptPendingConnections(limit, ordinaryLimit)
	q.pacer.TakeTokens(count)
	l.limitBacklog()
	ordinaryLimit -= count
	count += l.admitClaimants((limit - count + 1) / 2)
	ordinaryCount := l.admitNewest(min(limit-count, ordinaryLimit))
	q.pacer.TakeTokens(ordinaryCount)
	count += ordinaryCount
	count += l.admitClaimants(limit - count)
	if !q.isEmpty() {
		l.missingSlotCount = max(l.missingSlotCount, q.countConnections()-l.getFreeSlotCount())
	}
	return count
}

// acceptPendingConnections returns the number of sessions that it started because no connection was pending.
func (l *loop) acceptPendingConnections(limit, ordinaryLimit int) (count int) {
	q, now := &l.pending, time.Now()
	for acceptCount := 0; acceptCount < maxAcceptsPerSession*limit && q.hasBacklog; acceptCount++ {
		switch {
		case l.shedsOrdinaryConnections():
			if acceptCount >= acceptsPerSession*limit || now.Sub(q.ordinary[0].acceptTime) < minPendingTime {
				return count
			}
			closeDescriptor(q.ordinary[0].descriptor)
			q.ordinary = q.ordinary[1:]
		case q.countConnections() < l.config.Interactive.MaxPendingCount:
		case q.verifiedClaims.count > q.otherClaims.count:
			q.verifiedClaims.closeExcessClaim()
		default:
			q.otherClaims.closeExcessClaim()
		}
		descriptor, errno := l.acceptDescriptor()
		switch {
		case errno != 0:
			q.hasBacklog = errno != unix.EAGAIN
			return count
		case q.isEmpty() && !q.isLagging && count < min(limit, ordinaryLimit) && l.getFreeSlotCount() > 0:
			l.addConnection(descriptor, false)
			count++
		case l.config.Interactive.ClaimsPriority(peekBytes(descriptor, q.firstBytes[:])):
			claims, source := &q.otherClaims, readSource(descriptor)
			if q.verifiedSources.hasSource(source) {
				claims = &q.verifiedClaims
			}
			claims.addClaim(source, pendingConnection{descriptor, now})
		default:
			q.ordinary = append(q.ordinary, pendingConnection{descriptor, now})
		}
	}
	return count
}

// limitBacklog keeps the listen queue short. A long one would delay claimants too, and a full one would drop them.
// Anyone can mark requests to pass the filter, so it applies only while ordinary connections are in excess.
func (l *loop) limitBacklog() {
	q := &l.pending
	isBacklogLong := q.hasBacklog && l.shedsOrdinaryConnections() && (q.dropsRequests || l.readBacklog() > shortBacklogPerCore*l.coreCount)
	// A client whose pending connection is closed opens another, which costs a congested link eight times as much as a dropped request.
	isQueueFull := q.pacer.IsCongested() && len(q.ordinary) >= l.config.Interactive.MaxPendingCount
	if mustDrop := isBacklogLong || isQueueFull; mustDrop != q.dropsRequests {
		q.dropsRequests = mustDrop
		_ = netconn.DropOrdinaryRequests(l.listener, mustDrop) // Without the filter, the queue fills.
	}
}

func peekBytes(descriptor int, buffer []byte) []byte {
	count, _, _ := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_PEEK, 0, 0)
	return buffer[:max(int(count), 0)]
}

// admitNewest starts at most limit ordinary sessions. The newest client is the least likely to have tried another server too.
func (l *loop) admitNewest(limit int) (count int) {
	q := &l.pending
	endIndex := len(q.ordinary)
	if q.isLagging {
		endIndex, _ = slices.BinarySearchFunc(q.ordinary, time.Now().Add(-maxLagDelay), func(c pendingConnection, t time.Time) int { return c.acceptTime.Compare(t) })
	}
	index := endIndex
	for limit = min(limit, l.getFreeSlotCount()); count < limit && index > 0; index-- {
		count += l.admitIfOpen(q.ordinary[index-1].descriptor, false)
	}
	q.ordinary = slices.Delete(q.ordinary, index, endIndex)
	return count
}

// admitClaimants starts at most limit sessions. Verified sources get half of them if others wait too, and the last quarter of the reserve.
func (l *loop) admitClaimants(limit int) int {
	q, reserveCount := &l.pending, l.getReserveCount()
	count := l.admitClaims(&q.verifiedClaims, (limit+1)/2, reserveCount)
	count += l.admitClaims(&q.otherClaims, limit-count, reserveCount-reserveCount/4)
	return count + l.admitClaims(&q.verifiedClaims, limit-count, reserveCount)
}

func (l *loop) admitClaims(claims *claimQueue, limit, reserveCount int) (count int) {
	for limit = min(limit, l.getFreeSlotCount()+reserveCount); count < limit && claims.count > 0; {
		count += l.admitIfOpen(claims.takeClaim(), true)
	}
	return count
}

// admitIfOpen returns the number of sessions that it started, which is 0 if the client has closed the connection.
func (l *loop) admitIfOpen(descriptor int, isClaimant bool) int {
	if netconn.ReadTCPState(descriptor).IsClosed {
		closeDescriptor(descriptor)
		return 0
	}
	l.addConnection(descriptor, isClaimant)
	return 1
}

// closeAbandonedConnections frees the descriptors of clients that have left, usually after another server's answer.
func (q *pendingQueue) closeAbandonedConnections() {
	polled := make([]unix.PollFd, len(q.ordinary))
	for i, c := range q.ordinary {
		polled[i] = unix.PollFd{Fd: int32(c.descriptor), Events: unix.POLLRDHUP}
	}
	if count, _ := unix.Poll(polled, 0); count <= 0 {
		return
	}
	remaining := q.ordinary[:0]
	for i, c := range q.ordinary {
		if polled[i].Revents == 0 {
			remaining = append(remaining, c)
		} else {
			closeDescriptor(c.descriptor)
		}
	}
	q.ordinary = remaining
}

func (q *pendingQueue) closeConnections() {
	for _, c := range q.ordinary {
		closeDescriptor(c.descriptor)
	}
	for _, claims := range []*claimQueue{&q.verifiedClaims, &q.otherClaims} {
		for claims.count > 0 {
			closeDescriptor(claims.takeClaim())
		}
	}
}

// hasFewAuthenticated reports whether Authenticated connections leave half of the reserve to nodes.
func (l *loop) hasFewAuthenticated() bool {
	return int(l.authenticatedCount.Load()) <= l.getReserveCount()/2
}

// SetRank may be called once. After an error the session must end.
func (s *socket) SetRank(rank Rank) error {
	if s.rank.Store(int32(rank)); rank != Anonymous {
		s.loop.pending.verifiedSources.addSource(readSource(s.descriptor))
	}
	switch rank {
	case Node:
		s.loop.openCount.Add(-1)
		netconn.PrioritizeNodeTraffic(s.descriptor)
	case Authenticated:
		if s.loop.authenticatedCount.Add(1); s.isClaimant && s.loop.getFreeSlotCount() < 0 && !s.loop.hasFewAuthenticated() {
			return errUnfoundedClaim
		}
	case Anonymous:
		if s.isClaimant {
			return errUnfoundedClaim
		}
	}
	return nil
}

func (s *socket) getRank() Rank { return Rank(s.rank.Load()) }

// releaseSlot ends the counting of a closed connection.
func (s *socket) releaseSlot() {
	if s.getRank() == Authenticated {
		s.loop.authenticatedCount.Add(-1)
	}
	if s.getRank() != Node {
		s.loop.openCount.Add(-1)
	}
}
