package core

// applyLagTicks is how far a majority may lag before bulk writes should wait.
const applyLagTicks = 10

// commitHistory holds the commit index at each of the last applyLagTicks ticks.
type commitHistory [applyLagTicks]uint64

func (c *Core) recordCommitIndex() {
	c.commits[c.tickCount%applyLagTicks] = c.log.hardState.GetCommit()
}

// IsMajorityLagging reports whether no majority of voters has applied what was
// committed applyLagTicks ago. Raft paces writes only by the logs, and a new leader
// serves only after it has applied its log. A silent voter does not count as lagging.
func (c *Core) IsMajorityLagging() bool {
	oldestCommit := c.commits[(c.tickCount+1)%applyLagTicks]
	voterCount, laggingCount := 0, 0
	for _, member := range c.membership.members {
		if !member.Voter {
			continue
		}
		voterCount++
		if status := c.getFreshStatus(c.findPeer(member.Name)); status != nil && status.AppliedIndex < oldestCommit ||
			member.Name == c.name && c.applies.appliedIndex < oldestCommit {
			laggingCount++
		}
	}
	return laggingCount > 0 && 2*(voterCount-laggingCount) <= voterCount
}
