package core

import "time"

const (
	// applyLagTicks is how far a voter may lag before bulk writes should wait.
	applyLagTicks = 10
	// applyStallTimeout is how long a lagging voter may apply nothing before it counts as stalled.
	applyStallTimeout = 5 * time.Second
)

// commitHistory holds the commit index at each of the last ticks.
type commitHistory [maxLearnerLagTicks + 1]uint64

func (c *Core) recordCommitIndex() {
	c.commits[c.tickCount%uint64(len(c.commits))] = c.log.hardState.GetCommit()
}

// getPastCommitIndex returns the commit index of ageTicks before the last tick.
func (c *Core) getPastCommitIndex(ageTicks uint64) uint64 {
	count := uint64(len(c.commits))
	return c.commits[(c.tickCount+count-ageTicks)%count]
}

// ShouldDelayBulkWrites reports whether replicas have not applied what was committed
// applyLagTicks ago. Raft paces writes only by the logs, but a new leader serves only after
// it has applied its log, and a lagging follower cannot verify or read. A silent voter does
// not count as lagging, and one that has stopped applying, or waits for its log, only if the majority needs it.
func (c *Core) ShouldDelayBulkWrites() bool {
	if c.applies.appliedIndex < c.getPastCommitIndex(applyLagTicks-1) && !c.isWriteSlow() {
		return true
	}
	voterCount, stalledCount, silentCount := 0, 0, 0
	for _, member := range c.membership.members {
		if !member.Voter {
			continue
		}
		voterCount++
		p := c.findPeer(member.Name)
		status := c.getFreshStatus(p)
		if status == nil && member.Name != c.name {
			silentCount++
		}
		// A commit takes one round trip to reach the voter and return in its probe.
		if status == nil || status.AppliedIndex >= c.getPastCommitIndex(applyLagTicks-1+uint64(min(max(p.delay.baseRoundTrip, 0), maxBaseRoundTrip)/TickInterval)) {
			continue
		}
		if c.now-p.appliedAt < applyStallTimeout && !p.status.WriteSlow {
			return true
		}
		stalledCount++
	}
	return stalledCount > 0 && 2*(voterCount-stalledCount-silentCount) <= voterCount
}
