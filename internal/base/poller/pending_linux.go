package poller

import (
	"errors"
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
	// then closes. Beyond it the kernel drops connection requests, whose clients repeat them without a retry delay.
	// It allows for two connections of each write at three times the capacity, and for the scheduled retries.
	acceptsPerSession = 8
	// maxAcceptsPerSession replaces it unless ordinary connections fill the pending queue. It keeps
	// the listen queue short, where a flood of false claims would delay every other client.
	maxAcceptsPerSession = 32
	// maxLagDelay is the time for which a lagging server leaves a read pending. A write does not wait for the local apply.
	maxLagDelay = 250 * time.Millisecond
	// backlogAdmissionInterval gives new connections a minimum share beside a backlog.
	backlogAdmissionInterval = 5 * time.Millisecond
	// pendingPollInterval is the longest delay between a slot's release and its next use.
	pendingPollInterval = 5 * time.Millisecond
	// Claimants may exceed Config.MaxConnectionCount by one in reserveDivisor.
	reserveDivisor = 10
	// Refused clients return at a multiple of the service rate. A refusal costs a fifth of a call's bytes, but only a
	// twenty-fifth of its CPU time. Without a queue notice, which only a congested link sends, a write has two connections.
	congestedRetryFactor = 1.25
	defaultRetryFactor   = 3
	// On a congested link they return at least at minRetriesPerSecond, and otherwise at defaultRetriesPerCore per second,
	// whose refusals take a tenth of a core. The service rate of an outage says nothing of the rate afterwards.
	minRetriesPerSecond   = 25
	defaultRetriesPerCore = 2000
)

var errUnfoundedClaim = errors.New("connection claimed a priority that its rank does not have")

// pendingQueue holds the accepted connections that have no session yet. Each costs only its descriptor.
type pendingQueue struct {
	ordinary ordinaryQueue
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
	notice     noticeState
}

func (q *pendingQueue) countConnections() int {
	return q.ordinary.countConnections() + q.verifiedClaims.count + q.otherClaims.count
}

func (q *pendingQueue) isEmpty() bool { return q.countConnections() == 0 }

// shedsOrdinaryConnections reports whether the pending queue is full, and ordinary is its longest part.
func (l *loop) shedsOrdinaryConnections() bool {
	q := &l.pending
	return q.countConnections() >= l.config.Interactive.MaxPendingCount && q.ordinary.countConnections() >= max(q.verifiedClaims.count, q.otherClaims.count)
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
	q.pacer.RefillTokens(time.Now(), l.estimateQueueDelay())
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
	ordinaryCount := l.admitOrdinary(min(limit-count, ordinaryLimit))
	q.pacer.TakeTokens(ordinaryCount)
	count += ordinaryCount
	count += l.admitClaimants(limit - count)
	if formatNotice := l.config.Interactive.FormatQueueNotice; formatNotice != nil && q.pacer.IsCongested() {
		q.ordinary.sendQueueNotices(time.Now(), formatNotice)
	}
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
			if acceptCount >= acceptsPerSession*limit || !l.refuseOldest(now) {
				return count
			}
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
		default:
			l.queueConnection(pendingConnection{descriptor: descriptor, acceptTime: now})
		}
	}
	return count
}

func (l *loop) queueConnection(connection pendingConnection) {
	q, config := &l.pending, l.config.Interactive
	switch firstBytes := peekBytes(connection.descriptor, q.firstBytes[:]); {
	case config.ClaimsPriority(firstBytes):
		claims, source := &q.otherClaims, readSource(connection.descriptor)
		if q.verifiedSources.hasSource(source) {
			claims = &q.verifiedClaims
		}
		claims.addClaim(source, connection)
	case config.GetClass != nil:
		q.ordinary.addConnection(config.GetClass(firstBytes), connection)
	default:
		q.ordinary.addConnection(admission.ConsentWrite, connection)
	}
}

// refuseOldest closes one ordinary connection, and tells its client when to return. It returns false if all are younger than minPendingTime.
func (l *loop) refuseOldest(now time.Time) bool {
	q := &l.pending
	class := q.ordinary.findExcessClass(now.Add(-minPendingTime))
	if class == nil {
		return false
	}
	descriptor := class.connections[0].descriptor
	class.connections = class.connections[1:]
	if formatRefusal := l.config.Interactive.FormatRefusal; formatRefusal != nil && !netconn.ReadTCPState(descriptor).IsClosed {
		rateFactor, minPerSecond := float64(defaultRetryFactor), defaultRetriesPerCore*l.coreCount
		if q.pacer.IsCongested() {
			rateFactor, minPerSecond = congestedRetryFactor, minRetriesPerSecond
		}
		sendRefusal(descriptor, formatRefusal(class.retries.ScheduleRetry(now, rateFactor, float64(minPerSecond))), q.firstBytes[:])
	}
	closeDescriptor(descriptor)
	return true
}

// limitBacklog keeps the listen queue short. A long one would delay claimants too, and a full one would drop them.
// Anyone can mark requests to pass the filter, so it applies only while ordinary connections are in excess.
// A congested link does not enable it: a client repeats a dropped request every second, and learns no retry delay from it.
func (l *loop) limitBacklog() {
	q := &l.pending
	mustDrop := q.hasBacklog && l.shedsOrdinaryConnections() && (q.dropsRequests || l.readBacklog() > shortBacklogPerCore*l.coreCount)
	if mustDrop != q.dropsRequests {
		q.dropsRequests = mustDrop
		_ = netconn.DropOrdinaryRequests(l.listener, mustDrop) // Without the filter, the queue fills.
	}
}

func peekBytes(descriptor int, buffer []byte) []byte {
	count, _, _ := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_PEEK, 0, 0)
	return buffer[:max(int(count), 0)]
}

// admitOrdinary starts at most limit sessions.
func (l *loop) admitOrdinary(limit int) int {
	maxReadAcceptTime := time.Now()
	if l.pending.isLagging {
		maxReadAcceptTime = maxReadAcceptTime.Add(-maxLagDelay)
	}
	return l.pending.ordinary.admitNewest(min(limit, l.getFreeSlotCount()), maxReadAcceptTime, func(descriptor int) int { return l.admitIfOpen(descriptor, false) })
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

func (q *pendingQueue) closeConnections() {
	q.ordinary.closeConnections()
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
