package core

import "time"

const (
	// maxWindowCost is about twice the leader's maxUnappliedCost, so that one replica can keep it busy.
	maxWindowCost = 2048
	// maxTotalWindowCost is divided among the members. A queue at the leader that outlasted
	// the clients' delay before a second attempt would commit every write twice.
	maxTotalWindowCost = 3 * maxWindowCost
)

// proposalWindow bounds the proposals of one class that this replica has sent and the leader has not
// answered. A backlog therefore stays at the replica that took the requests: there it delays no
// heartbeat and no other class, is never resent, and costs nothing if its client has gone.
type proposalWindow struct {
	usedCost int
	// waitingIDs may include requests that have been canceled.
	waitingIDs []uint64
	// The highest ID that the leader has answered, and the time of its last answer.
	answeredID uint64
	answeredAt time.Duration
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
				c.startRequest(request, window)
			}
		}
	}
}

func (p *pendingRequest) leaveWindow() {
	if p.window != nil {
		p.window.usedCost -= getProposalCost(p.request)
		p.window = nil
	}
}

// isQueuedAtLeader reports whether the leader is still answering earlier proposals of the
// same class. It answers them in order, so nothing then suggests that this one was lost.
func (p *pendingRequest) isQueuedAtLeader(now time.Duration) bool {
	return p.window != nil && p.request.Id > p.window.answeredID && now-p.window.answeredAt < p.retryInterval
}
