package core

import (
	"fmt"
	"math"
	"slices"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// Without all replicas, wait this long for more of them, and for aggregators, to report.
	evidenceDelay = 500 * time.Millisecond
	// If the others are a majority, wait this long for them to elect a leader.
	electionDelay = 2 * time.Second
	// Without all replicas, wait this long after the start for the log archive to answer.
	archiveTimeoutTicks = uint64(3 * time.Second / TickInterval)
)

// coldStart is the decision to join Raft although no leader has admitted this replica.
type coldStart struct {
	// blockingReason is empty if the replica may join.
	blockingReason string
	// The highest term and the most up-to-date voter log among the reachable replicas.
	term      uint64
	bestEntry *peerv1.EntryID
}

// quorumStatus summarizes the reachable members, this replica included.
type quorumStatus struct {
	coldStart
	isComplete  bool
	maxPosition uint64
	// Voters that still have their Raft ID, those of them that are not suspected
	// of a rollback, and those that already take part in Raft.
	voterCount, trustedVoterCount, activeVoterCount int
	maxAppliedIndex                                 uint64
	// statuses has an element for each member, which is nil if that is unreachable.
	statuses []*peerv1.Probe
}

func (c *Core) getQuorumStatus() quorumStatus {
	result := quorumStatus{isComplete: true}
	for _, member := range c.latestMembership.members {
		var status *peerv1.Probe
		if member.Name == c.name {
			status = c.newProbe()
		} else if status = c.getFreshStatus(c.findPeer(member.Name)); status.GetEchoMonotonicNs() < int64(c.recovery.startedAt) {
			status = nil
		}
		if result.statuses = append(result.statuses, status); status == nil {
			// A learner that never started holds nothing, and a gateway was in no quorum.
			result.isComplete = result.isComplete && !member.Voter && (member.Incarnation == 0 || protocol.IsGateway(member.Name))
			continue
		}
		result.addStatus(status, member.Voter && member.RaftId == status.RaftId)
	}
	return result
}

func (s *quorumStatus) addStatus(status *peerv1.Probe, isVoter bool) {
	s.term, s.maxAppliedIndex = max(s.term, status.Term), max(s.maxAppliedIndex, status.AppliedIndex)
	// A learner cannot win an election. shareAppliedEntries passes on what only it has applied.
	if !isVoter {
		return
	}
	s.maxPosition = max(s.maxPosition, status.MaxPosition)
	if isBefore(s.bestEntry, status.LastEntry) {
		s.bestEntry = status.LastEntry
	}
	s.voterCount++
	if status.Active || !status.RollbackSuspected {
		s.trustedVoterCount++
	}
	if status.Active {
		s.activeVoterCount++
	}
}

// evaluateColdStart decides for a replica that sees no leader. If every member
// is reachable, the best log holds every committed entry unless a majority of
// disks went back in time. With fewer, one such disk can hide a committed entry,
// so any evidence of a rollback means waiting. Copies do not prove that no other
// member exists, so a quorum that needs one also waits for evidence.
func (c *Core) evaluateColdStart() coldStart {
	result, quorum := c.getQuorumStatus(), c.latestMembership.getQuorum()
	elapsed, absentName := c.now-c.recovery.startedAt, c.findAbsentKnownMember()
	switch {
	case c.latestMembership.findByID(c.identity.RaftId) == nil:
		result.blockingReason = "waiting for a leader: this replica has no current Raft ID"
	case result.voterCount < quorum:
		result.blockingReason = fmt.Sprintf("waiting for a majority: %d voters with their data are reachable, %d are needed", result.voterCount, quorum)
	case c.votersLackCommittedEntries(result):
		result.blockingReason = "waiting for more replicas: no reachable voter has every committed entry"
	case c.identity.RollbackSuspected && result.trustedVoterCount >= quorum && elapsed < electionDelay:
		// Rejoining as a learner also repairs the models before this replica counts again.
		result.blockingReason = "waiting for the others to elect a leader: the data directory is a copy"
	case c.isCopyOfSingleVoter() && !c.continuesKnownIncarnation(c.latestMembership):
		result.blockingReason = "waiting for a leader: this replica has served from another copy of its node directory"
	case result.isComplete && result.trustedVoterCount >= quorum && absentName == "":
	case c.identity.RollbackSuspected && absentName != "":
		result.blockingReason = "waiting for a leader or for all replicas: the data directory is a copy, and may be older than the addition of " + absentName
	case c.identity.Incarnation == 0 && absentName != "":
		// The replica may have run from a copy of this directory.
		result.blockingReason = "waiting for a leader or for all replicas: the data directory has never run, and may be older than the addition of " + absentName
	case c.identity.RollbackSuspected && c.config.LacksKnownMembers && c.identity.Incarnation == 0 && quorum == 1:
		result.blockingReason = "waiting for a leader: the data directory is a copy that has never run, and the cluster may have grown since"
	case c.identity.RollbackSuspected && !result.isComplete:
		result.blockingReason = "waiting for a leader or for all replicas: the data directory is a copy"
	case result.trustedVoterCount < quorum && !result.isComplete:
		result.blockingReason = "waiting for more replicas: the data directory of another replica is a copy"
	case c.recovery.knownIndex > result.bestEntry.GetIndex() && !result.isComplete || c.recovery.knownPosition > result.maxPosition:
		result.blockingReason = "waiting for more replicas: a peer or an aggregator has seen entries beyond every reachable log"
	case elapsed < evidenceDelay, !result.isComplete && result.activeVoterCount >= quorum && elapsed < electionDelay:
		result.blockingReason = "waiting briefly for a leader or for more replicas"
	}
	if result.blockingReason == "" && (!result.isComplete || c.isCopyOfSingleVoter()) {
		result.blockingReason = c.compareWithArchive(result.maxPosition)
	}
	if !result.isComplete && result.activeVoterCount < quorum && result.term > 1 {
		// An absent replica may have later terms, which a rolled-back voter has forgotten. Raft would take the entries
		// of a reused term for equal ones. Elections are rarer than seconds, so the Unix time exceeds those terms.
		// Term 1 is that of a cluster that has never elected a leader.
		result.term = max(result.term, uint64(max(c.wallTimeMs, 0)/1000))
	}
	return result.coldStart
}

// compareWithArchive returns a blockingReason if the log archive has a record beyond maxPosition, or may still answer.
func (c *Core) compareWithArchive(maxPosition uint64) string {
	switch end := c.recovery.archiveEnd; {
	case end == nil && c.config.HasLogArchive && c.tickCount < archiveTimeoutTicks:
		return "waiting briefly for the log archive or for more replicas"
	case end != nil && *end > maxPosition:
		return fmt.Sprintf("waiting for more replicas: the log archive has position %d, beyond every reachable log", *end)
	}
	return ""
}

// findAbsentKnownMember returns a name of KnownMemberNames that is neither in the membership nor reachable, or "".
// A name of KnownVoterNames counts as in the membership only once it has started there: until then, getQuorumStatus ignores it.
func (c *Core) findAbsentKnownMember() string {
	for _, name := range c.config.KnownMemberNames {
		member := c.latestMembership.findByName(name)
		isUnstartedLearner := !member.GetVoter() && member.GetIncarnation() == 0
		isOutdated := member == nil || isUnstartedLearner && slices.Contains(c.config.KnownVoterNames, name)
		if isOutdated && c.getFreshStatus(c.findPeer(name)) == nil {
			return name
		}
	}
	return ""
}

// isCopyOfSingleVoter reports whether the replica recovers from a copy whose original may be a majority by itself.
//
// That original must not lead once the cluster has more voters. So the copy removes the learners that both logs have,
// and `member add` stores the copy's incarnation beside the original, as Config.KnownIncarnation, before it admits one again.
func (c *Core) isCopyOfSingleVoter() bool {
	return c.identity.RollbackSuspected && c.latestMembership.getQuorum() == 1 && c.latestMembership.findByID(c.identity.RaftId).GetVoter()
}

// continuesKnownIncarnation reports whether this directory has had Config.KnownIncarnation, or has caught up since.
//
// The invariant: a single voter leads only if that holds. Each directory counts its own starts, so the
// incarnations of two directories have no order, and only equality is evidence.
func (c *Core) continuesKnownIncarnation(membership committedMembership) bool {
	return slices.Contains([]uint64{0, c.identity.GetIncarnation(), c.identity.GetAncestorIncarnation(), membership.findByName(c.name).GetIncarnation()}, c.config.KnownIncarnation)
}

// checkKnownIncarnation must precede each new incarnation, which replaces the evidence.
func (c *Core) checkKnownIncarnation() {
	if c.continuesKnownIncarnation(c.membership) {
		c.storeAncestorIncarnation()
	} else if c.membership.getQuorum() == 1 {
		c.suspectRollback("the node directory remembers another incarnation")
	}
}

func (c *Core) storeAncestorIncarnation() {
	if known := c.config.KnownIncarnation; known != 0 && known != c.identity.GetAncestorIncarnation() {
		c.updateIdentity(func(identity *peerv1.Identity) { identity.AncestorIncarnation = known })
	}
}

// computeMaxPosition bounds the ledger position at the end of the log.
func (c *Core) computeMaxPosition() uint64 {
	state := c.config.Ledger.GetState()
	if state.AppliedIndex < c.log.getBaseIndex() {
		// A snapshot is about to be restored.
		return math.MaxUint64
	}
	return state.Position + c.log.countCommandsAfter(state.AppliedIndex)
}
