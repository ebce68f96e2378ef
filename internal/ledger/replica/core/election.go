package core

import "time"

const (
	// A follower refuses to vote until its leader has been silent this long.
	leaderLeaseTicks = 6
	// The election timeout is drawn from 350, 400 and 450 ms.
	minElectionTicks   = 7
	electionRangeTicks = 3
	// A pre-vote changes no state, so a failed one is repeated sooner.
	minPreVoteRetryTicks = 3
	maxElectionBackoff   = 4
	checkQuorumTicks     = 10
)

// election replaces Raft's election timer, which draws from crypto/rand. Only a leader ticks Raft.
type election struct {
	silentTicks    int
	remainingTicks int
	// Ticks since the last one that counted toward the timeouts.
	uncountedTicks int
	// Elections that this replica started since it last had a leader.
	attemptCount int
	// hasCampaigned is set from the first timeout until the next leader.
	hasCampaigned bool
}

func (c *Core) resetElectionTimer(minTicks int) {
	backoff := min(max(c.election.attemptCount-1, 1), maxElectionBackoff)
	c.election.remainingTicks = backoff * (minTicks + c.config.Random.IntN(electionRangeTicks))
	// Distant candidates hear of each other late, so their further attempts must be longer, and further apart.
	if isRetry := c.election.attemptCount > 0 || minTicks == minPreVoteRetryTicks; isRetry {
		if ticks := c.getMaxRoundTripTicks(); ticks > 0 {
			c.election.remainingTicks += ticks + c.config.Random.IntN(4*ticks)
		}
	}
}

// getMaxRoundTripTicks returns the base round trip to the most distant reachable voter, in whole ticks.
func (c *Core) getMaxRoundTripTicks() (ticks int) {
	for _, member := range c.membership.members {
		if p := c.findPeer(member.Name); member.Voter && c.getFreshStatus(p) != nil {
			ticks = max(ticks, int(p.delay.baseRoundTrip/TickInterval))
		}
	}
	return ticks
}

func (c *Core) observeLeader() {
	c.election.silentTicks, c.election.attemptCount, c.election.hasCampaigned = 0, 0, false
	c.resetElectionTimer(minElectionTicks)
}

func (c *Core) tickRaft() {
	// On a congested link only some ticks count toward the timeouts. Another leader would have the same link.
	c.election.uncountedTicks++
	advancesTimeouts := c.election.uncountedTicks >= c.congestion.TimeoutFactor
	if advancesTimeouts {
		c.election.uncountedTicks = 0
	}
	if c.leadership != nil {
		c.observeLeader()
		if c.resignUnlessCommitting() {
			return
		}
		c.tickLeadership()
		c.storeLedgerTime()
		// No response reaches a new leader within the first round trip.
		c.tickHeartbeats(advancesTimeouts && c.now-c.leadership.startedAt >= time.Duration(c.getMaxRoundTripTicks())*TickInterval)
		c.tickRepeatedTransfer()
		c.transferForClock()
		return
	}
	if !advancesTimeouts && c.requests.leader.name != "" {
		return
	}
	c.election.silentTicks++
	if c.election.silentTicks >= leaderLeaseTicks {
		requireNoError(c.node.ForgetLeader())
		c.commitLatestMembership()
	}
	// A replica with a slow disk neither competes for leadership nor times out its own election.
	if c.writes.inFlight != nil || c.isQuorumWriting() {
		return
	}
	c.election.remainingTicks--
	if c.election.remainingTicks > 0 || !c.election.hasCampaigned && -c.election.remainingTicks < c.getPlacementDelayTicks() {
		return
	}
	c.election.hasCampaigned = true
	c.resetElectionTimer(minPreVoteRetryTicks)
	if c.describeLocalMember().Voter && !isBefore(c.log.getLastEntry(), c.recovery.minCandidateEntry) {
		requireNoError(c.node.Campaign())
	}
}
