package poller

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

const (
	// evictionDivisor makes one sweep of a full listener close at most an eighth of its connections.
	evictionDivisor = 8
	// slowConnectionAge allows a handshake and a small call on a link with a round trip of 3 s.
	slowConnectionAge = 10 * time.Second
)

// sweepConnections closes the connections whose timeout has passed, or all after a stop.
func (l *loop) sweepConnections() {
	for descriptor, c := range l.connections {
		switch {
		case c == nil:
		case c.isClosed.Load():
			l.connections[descriptor] = nil
		case l.stopped.Load():
			l.notifyConnection(c)
		case c.isBetweenRequests.Load():
			c.closeIfStalled(l.config.IdleTimeout)
		case !c.hasBegunRequest.Load():
			c.closeIfStalled(cmp.Or(l.config.HandshakeTimeout, l.config.StallTimeout))
		default:
			c.closeIfStalled(l.config.StallTimeout)
		}
	}
}

// evictConnections makes room for those in the listen queue. It closes stalled connections
// before idle ones, whose clients would pay for another handshake, and the oldest first.
func (l *loop) evictConnections(queueLength int) {
	type candidate struct {
		*connection
		rank time.Duration
	}
	var candidates []candidate
	needsDescriptors := int(l.openCount.Load()) >= l.config.MaxConnectionCount
	for _, c := range l.connections {
		switch {
		case c == nil || c.isClosed.Load() || !c.waitsForClient.Load():
		case c.getRank() == Node || c.getRank() == Authenticated && l.hasFewAuthenticated():
		case !c.isBetweenRequests.Load():
			candidates = append(candidates, candidate{c, c.progress.GetStallDuration() + l.config.IdleTimeout})
		case needsDescriptors:
			candidates = append(candidates, candidate{c, c.progress.GetStallDuration()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
	missingCount := min(queueLength, 1+int(l.openCount.Load())/evictionDivisor)
	var slow []*connection
	for _, c := range candidates {
		if missingCount == 0 {
			return
		}
		if c.EvictIfStalled() {
			missingCount--
		} else if l.config.Interactive != nil && c.getRank() == Anonymous && time.Since(c.startTime) > slowConnectionAge {
			slow = append(slow, c.connection)
		}
	}
	// Anyone can keep all connections above the minimum rate, so that rate secures only half of them.
	for _, c := range slow[:min(missingCount, max(0, len(slow)-l.config.MaxConnectionCount/2))] {
		if c.waitsForClient.Load() {
			c.EvictConnection()
		}
	}
}

// EvictIfStalled implements admission.Holder. Any goroutine may call it.
func (s *socket) EvictIfStalled() bool { return s.closeIfStalled(netconn.EvictionTimeout) }

// IsBehind reports whether one of the connection's calls, which has its own progress, is stalled as for EvictIfStalled.
func (s *socket) IsBehind(progress *netconn.Progress) bool {
	return progress.IsStalled(s.descriptor, netconn.EvictionTimeout)
}

func (s *socket) closeIfStalled(timeout time.Duration) bool {
	if !s.waitsForClient.Load() || !s.progress.IsStalled(s.descriptor, timeout) {
		return false
	}
	s.EvictConnection()
	return true
}

// EvictConnection closes the connection as after a timeout. Any goroutine may call it.
func (s *socket) EvictConnection() {
	s.hasTimedOut.Store(true)
	s.loop.notifyConnection(s.owner)
}
