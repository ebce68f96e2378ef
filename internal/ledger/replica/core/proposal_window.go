package core

import (
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxWindowCost is about twice the leader's maxUnappliedCost, so that one replica can keep it busy.
	maxWindowCost = 2048
	// maxTotalWindowCost is divided among the members, so that the leader's queue does not grow with their number.
	maxTotalWindowCost = 3 * maxWindowCost
	// backlogStallTimeout without an answer means that the proposals wait for a majority, and not for cores.
	backlogStallTimeout = time.Second
	// A proposal that has waited minOutageDuration for its leader shows an outage, and not only an election.
	minOutageDuration = 2 * time.Second
)

// proposalWindow bounds the proposals of one class that this replica has sent and the leader has not
// answered. A backlog therefore stays at the replica that took the requests: there it delays no
// heartbeat and no other class, is never resent, and costs nothing if its client has gone.
type proposalWindow struct {
	usedCost, proposalCount int
	// waitingIDs may include requests that have been canceled.
	waitingIDs []uint64
	// The highest ID that the leader has answered, and the time of its last answer.
	answeredID uint64
	answeredAt time.Duration
	// isDraining is set if the last answered proposal had waited through an outage.
	isDraining bool
}

// fillWindows sends the waiting proposals for which there is room.
func (c *Core) fillWindows() {
	maxCost := min(maxWindowCost, maxTotalWindowCost/max(1, len(c.latestMembership.members)))
	for i := range c.requests.windows {
		window := &c.requests.windows[i]
		for len(window.waitingIDs) > 0 && window.usedCost < maxCost {
			id := popFirst(&window.waitingIDs)
			if request := c.requests.waiting[id]; request != nil {
				delete(c.requests.waiting, id)
				window.usedCost += getProposalCost(request)
				window.proposalCount++
				c.startRequest(request, window)
			}
		}
	}
}

// CountBacklog returns the number of proposals that further handshakes would only delay, or 0 while the leader answers none.
// Those are the proposals that wait for a window: a higher commit latency needs more within it for the same throughput. A voter, whose
// cores are on the path of every commit, also counts a window that drains after an outage. See journal/decisions/bounded-retries.md.
func (c *Core) CountBacklog() int {
	count, isLeaderAnswering := len(c.requests.waiting), false
	for i := range c.requests.windows {
		window := &c.requests.windows[i]
		isLeaderAnswering = isLeaderAnswering || window.answeredID > 0 && c.now-window.answeredAt < backlogStallTimeout
		if !protocol.IsGateway(c.name) && window.isDraining {
			count += window.proposalCount
		}
	}
	if !isLeaderAnswering {
		return 0
	}
	return count
}

func (p *pendingRequest) leaveWindow() {
	if p.window != nil {
		p.window.usedCost -= getProposalCost(p.request)
		p.window.proposalCount--
		p.window = nil
	}
}

// isQueuedAtLeader reports whether the leader is still answering earlier proposals of the
// same class. It answers them in order, so nothing then suggests that this one was lost.
func (p *pendingRequest) isQueuedAtLeader(now time.Duration) bool {
	return p.window != nil && p.request.Id > p.window.answeredID && now-p.window.answeredAt < p.retryInterval
}
