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
	// then closes. Beyond it the kernel drops connection requests, at no cost to this process.
	acceptsPerSession = 2
	// pendingPollInterval is the longest delay between a slot's release and its next use.
	pendingPollInterval = 5 * time.Millisecond
	// Claimants may exceed Config.MaxConnectionCount by one in reserveDivisor.
	reserveDivisor = 10
)

var errUnfoundedClaim = errors.New("connection claimed a priority that its rank does not have")

// pendingQueue holds the accepted connections that have no session yet. Each costs only its descriptor.
type pendingQueue struct {
	// Both lists are oldest first. claimants are those for which Interactive.ClaimsPriority is true.
	ordinary, claimants []pendingConnection
	// hasBacklog is set from an event of the listener until an accept finds it empty.
	hasBacklog bool
	// dropsRequests is the state of netconn.DropOrdinaryRequests.
	dropsRequests bool
	pacer         admission.Pacer
	firstBytes    [4 << 10]byte
}

type pendingConnection struct {
	descriptor int
	acceptTime time.Time
}

func (q *pendingQueue) isEmpty() bool { return len(q.ordinary)+len(q.claimants) == 0 }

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
	count := l.acceptPendingConnections(limit)
	q.pacer.TakeTokens(count)
	l.limitBacklog()
	count += l.admitNewest(&q.claimants, true, (limit-count+1)/2)
	ordinaryCount := l.admitNewest(&q.ordinary, false, min(limit-count, q.pacer.GetTokenCount()))
	q.pacer.TakeTokens(ordinaryCount)
	count += ordinaryCount
	count += l.admitNewest(&q.claimants, true, limit-count)
	if !q.isEmpty() {
		l.missingSlotCount = max(l.missingSlotCount, len(q.ordinary)+len(q.claimants)-l.getFreeSlotCount())
	}
	return count
}

// acceptPendingConnections returns the number of sessions that it started because no connection was pending.
func (l *loop) acceptPendingConnections(limit int) (count int) {
	q, now := &l.pending, time.Now()
	for acceptCount := 0; acceptCount < acceptsPerSession*limit && q.hasBacklog; acceptCount++ {
		longer := &q.ordinary
		if len(q.claimants) > len(q.ordinary) {
			longer = &q.claimants
		}
		if len(q.ordinary)+len(q.claimants) >= l.config.Interactive.MaxPendingCount {
			if now.Sub((*longer)[0].acceptTime) < minPendingTime {
				break
			}
			closeDescriptor((*longer)[0].descriptor)
			*longer = (*longer)[1:]
		}
		descriptor, errno := l.acceptDescriptor()
		switch {
		case errno != 0:
			q.hasBacklog = errno != unix.EAGAIN
			return count
		case q.isEmpty() && count < min(limit, q.pacer.GetTokenCount()) && l.getFreeSlotCount() > 0:
			l.addConnection(descriptor, false)
			count++
		case l.config.Interactive.ClaimsPriority(peekBytes(descriptor, q.firstBytes[:])):
			q.claimants = append(q.claimants, pendingConnection{descriptor, now})
		default:
			q.ordinary = append(q.ordinary, pendingConnection{descriptor, now})
		}
	}
	return count
}

// limitBacklog keeps the listen queue short. A long one would delay claimants too, and a full one would drop them.
func (l *loop) limitBacklog() {
	q := &l.pending
	isBacklogLong := q.hasBacklog && (q.dropsRequests || l.readBacklog() > shortBacklogPerCore*l.coreCount)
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

// admitNewest starts at most limit sessions from list. The newest client is the least likely to have tried another server too.
func (l *loop) admitNewest(list *[]pendingConnection, areClaimants bool, limit int) (count int) {
	slotCount := l.getFreeSlotCount()
	if areClaimants {
		slotCount += l.getReserveCount()
	}
	for ; count < min(limit, slotCount) && len(*list) > 0; *list = (*list)[:len(*list)-1] {
		if descriptor := (*list)[len(*list)-1].descriptor; netconn.ReadTCPState(descriptor).IsClosed {
			closeDescriptor(descriptor)
		} else {
			l.addConnection(descriptor, areClaimants)
			count++
		}
	}
	return count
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
	for _, c := range append(q.ordinary, q.claimants...) {
		closeDescriptor(c.descriptor)
	}
}

// hasFewAuthenticated reports whether Authenticated connections leave half of the reserve to nodes.
func (l *loop) hasFewAuthenticated() bool {
	return int(l.authenticatedCount.Load()) <= l.getReserveCount()/2
}

// SetRank may be called once. After an error the session must end.
func (s *socket) SetRank(rank Rank) error {
	s.rank.Store(int32(rank))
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
