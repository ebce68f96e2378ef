package core

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// gatewayClusterVersion is the first cluster version at which no leader would promote a gateway.
	gatewayClusterVersion = 2
	// A learner has caught up once it has stored what was committed maxLearnerLagTicks ago.
	maxLearnerLagTicks = 100
	// removalTimeout bounds a removal's wait for the remaining voters, and for a successor of the leader.
	removalTimeout = 5 * time.Second
)

type membershipRequest struct {
	leaderRequest
	// barrierIndex is the empty entry by which a removal finds the voters that can append, or 0.
	barrierIndex uint64
	// deadline is set once that entry is committed.
	deadline time.Duration
}

// membershipPlan is the leader's next step for a membership request: a change to
// propose, a response, or neither if the request has to wait. After the change
// is applied the request is planned again, which makes repetition harmless.
type membershipPlan struct {
	members  []*v1.Member
	response *peerv1.Response
}

func planRefusal(format string, values ...any) membershipPlan {
	return membershipPlan{response: &peerv1.Response{Refusal: fmt.Sprintf(format, values...)}}
}

// isMembershipChanging reports whether the leader has proposed a change that is not yet committed.
func (c *Core) isMembershipChanging() bool {
	return c.leadership.replacedMembershipIndex == c.membership.entry.GetIndex()
}

// advanceMembership proposes at most one change, and only after the previous one is applied.
func (c *Core) advanceMembership() {
	l := c.leadership
	if c.isMembershipChanging() || c.applies.appliedIndex < c.membership.entry.GetIndex() {
		return
	}
	var plan membershipPlan
	for i := 0; i < len(l.membershipRequests) && plan.members == nil; {
		request := l.membershipRequests[i]
		if plan = c.planMembershipChange(request); plan.response == nil {
			i++
			continue
		}
		l.membershipRequests = slices.Delete(l.membershipRequests, i, i+1)
		c.sendResponse(request.leaderRequest, plan.response)
	}
	if plan.members == nil && !c.isCopyOfSingleVoter() {
		plan = c.planPromotion()
	}
	if plan.members != nil && c.node.ProposeConfChange(newConfChange(plan.members)) == nil {
		l.replacedMembershipIndex = c.membership.entry.GetIndex()
	}
}

func (c *Core) isNodeRevoked(name string) bool { return c.config.Ledger.GetState().IsNodeRevoked(name) }

// hasUnappliedRevocation reports whether the log has the revocation of a credential that the ledger does not know yet.
func (c *Core) hasUnappliedRevocation() bool {
	revokesCredential := func(data []byte) bool {
		command := new(v1.Command)
		return proto.Unmarshal(data, command) == nil && command.GetRevokeCredential() != nil
	}
	return slices.ContainsFunc(c.leadership.batching.batches, func(batch proposedBatch) bool {
		return slices.ContainsFunc(batch.requests, func(request leaderRequest) bool {
			return getPriority(request.Request) == priorityRound && slices.ContainsFunc(request.GetProposal().GetCommands(), revokesCredential)
		})
	})
}

func (c *Core) planMembershipChange(request *membershipRequest) membershipPlan {
	if request.GetCredential() != nil {
		if rejection := c.config.Ledger.CheckCredential(request.Credential); rejection != nil {
			return planRefusal("%s", rejection.Message)
		} else if c.hasUnappliedRevocation() {
			return membershipPlan{}
		}
	}
	switch kind := request.Kind.(type) {
	case *peerv1.Request_Join:
		return c.planJoin(kind.Join)
	case *peerv1.Request_AddMember:
		return c.planAddition(kind.AddMember)
	default:
		return c.planRemoval(request)
	}
}

// newRaftID is never reused: each committed change has a different predecessor.
func (c *Core) newRaftID() uint64 {
	return maxMemberCount + c.membership.entry.GetIndex()
}

func (c *Core) planJoin(join *peerv1.Join) membershipPlan {
	joining := join.GetMember()
	member := c.membership.findByName(joining.GetName())
	clusterVersion, supportedVersion := c.config.Ledger.GetState().ClusterVersion, max(join.MaxClusterVersion, 1)
	switch p := c.findPeer(joining.GetName()); {
	case member == nil && protocol.IsGateway(joining.GetName()) && supportedVersion >= clusterVersion:
		// A gateway changes no quorum, so its credential suffices.
		return c.planAddition(joining)
	case member == nil:
		return planRefusal("waiting to be added: %s is not a member", joining.GetName())
	case supportedVersion < clusterVersion:
		return planRefusal("waiting for an upgrade: this build supports cluster version %d, and the cluster has version %d", supportedVersion, clusterVersion)
	case joining.Incarnation < member.Incarnation || p != nil && joining.Incarnation < p.incarnation:
		return planRefusal("incarnation %d has been superseded", joining.Incarnation)
	case joining.Incarnation == member.Incarnation:
		return membershipPlan{response: &peerv1.Response{Admission: &peerv1.Admission{
			RaftId:          member.RaftId,
			Committed:       &peerv1.EntryID{Term: c.leadership.term, Index: c.applies.appliedIndex},
			Acknowledged:    c.leadership.acknowledged[member.RaftId].EntryID,
			MembershipEntry: c.membership.entry,
			Membership:      c.membership.convertToProto(),
		}}}
	}
	next := &v1.Member{Name: member.Name, Address: joining.Address, RaftId: member.RaftId, Incarnation: joining.Incarnation, Voter: member.Voter}
	if join.Replace || joining.RaftId != member.RaftId {
		next.RaftId, next.Voter = c.newRaftID(), c.canSwapVoter(member)
	}
	members := c.membership.listMembersWith(next)
	if next.Name == c.name && c.isCopyOfSingleVoter() {
		members = slices.DeleteFunc(members, func(other *v1.Member) bool { return other != next && !protocol.IsGateway(other.Name) })
	}
	if c.lowersQuorumBelowMajority(members) {
		// If the other voters are no majority, the leader steps down, and evaluateColdStart decides.
		return planRefusal("waiting for another member to vote again: replacing %s now would let fewer than a majority of %d members commit", member.Name, c.membership.countVotingMembers())
	}
	return membershipPlan{members: members}
}

// canSwapVoter reports whether the new Raft ID of replaced votes at once, because a learner would lower the quorum of 2k voters to k.
// One entry can swap the IDs: each old and each new quorum has k of the 2k-1 other voters, so any two intersect.
// The others must be a quorum by themselves, because only a leader can tell replaced its new ID.
func (c *Core) canSwapVoter(replaced *v1.Member) bool {
	hasLearner := c.membership.findMember(func(member *v1.Member) bool { return !member.Voter && !protocol.IsGateway(member.Name) }) != nil
	return replaced.Voter && !hasLearner && c.membership.countVotingMembers()%2 == 0 &&
		c.countRemainingVoters(replaced, c.membership.entry.GetIndex()) >= c.membership.getQuorum()
}

// lowersQuorumBelowMajority reports whether a change to members makes the commit quorum
// smaller than it is now, and smaller than a majority of members, learners included.
func (c *Core) lowersQuorumBelowMajority(members []*v1.Member) bool {
	next := committedMembership{members: members}
	return next.getQuorum() < min(c.membership.getQuorum(), next.countVotingMembers()/2+1)
}

func (c *Core) planAddition(member *v1.Member) membershipPlan {
	if c.isNodeRevoked(member.GetName()) {
		return planRefusal("node %s is revoked", member.GetName())
	}
	if existing := c.membership.findByName(member.GetName()); existing != nil && existing.Address == member.GetAddress() {
		return membershipPlan{response: new(peerv1.Response)}
	}
	if version := c.config.Ledger.GetState().ClusterVersion; protocol.IsGateway(member.GetName()) && version < gatewayClusterVersion {
		return planRefusal("a gateway needs cluster version %d, and the cluster has version %d: upgrade every replica first", gatewayClusterVersion, version)
	}
	if refusal := c.membership.checkNewMember(member); refusal != "" {
		return planRefusal("%s", refusal)
	}
	return membershipPlan{members: c.membership.listMembersWith(&v1.Member{Name: member.Name, Address: member.Address, RaftId: c.newRaftID()})}
}

func (c *Core) planRemoval(request *membershipRequest) membershipPlan {
	name := request.GetRemoveMember()
	member := c.membership.findByName(name)
	if member == nil {
		return membershipPlan{response: new(peerv1.Response)}
	}
	remaining := committedMembership{members: slices.DeleteFunc(slices.Clone(c.membership.members), func(other *v1.Member) bool { return other == member })}
	if count := c.countRemainingVoters(member, 0); count < remaining.getQuorum() {
		return planRefusal("removing %s would leave %d reachable voters, and a majority needs %d", name, count, remaining.getQuorum())
	}
	if c.lowersQuorumBelowMajority(remaining.members) {
		return planRefusal("removing %s would let fewer than a majority of %d members commit: wait until each learner votes, or remove it first", name, remaining.countVotingMembers())
	}
	if !c.commitBarrier(request) {
		return membershipPlan{}
	}
	storingCount, isOverdue := c.countRemainingVoters(member, request.barrierIndex), c.now >= request.deadline
	switch hasQuorum := storingCount >= remaining.getQuorum(); {
	case hasQuorum && name != c.name:
		return membershipPlan{members: remaining.members}
	case hasQuorum && isOverdue:
		return planRefusal("%s leads, and no other voter took over within %v", name, removalTimeout)
	case isOverdue:
		return planRefusal("removing %s would leave %d voters that store new entries, and a majority needs %d", name, storingCount, remaining.getQuorum())
	case hasQuorum:
		// The next leader removes this replica, and can still answer afterwards.
		c.startTransfer(request.barrierIndex, "the replica is being removed")
	}
	return membershipPlan{}
}

// countRemainingVoters counts the reachable voters other than removed that have the entry at index.
func (c *Core) countRemainingVoters(removed *v1.Member, index uint64) int {
	voters := append(c.listFollowersWithEntry(index), c.membership.findByName(c.name))
	return len(slices.DeleteFunc(voters, func(voter *v1.Member) bool { return voter == removed }))
}

// commitBarrier proposes the request's empty entry, and reports whether it is committed.
func (c *Core) commitBarrier(request *membershipRequest) bool {
	// The log has all of Raft's entries only while no output is pending.
	if request.barrierIndex == 0 && !c.node.HasReady() && c.node.Propose(nil) == nil {
		request.barrierIndex = c.log.getLastEntry().Index + 1
	}
	if request.deadline == 0 && request.barrierIndex != 0 && c.log.hardState.Commit >= request.barrierIndex {
		request.deadline = c.now + removalTimeout
	}
	return request.deadline != 0
}

// planPromotion promotes a learner that has caught up, models too.
func (c *Core) planPromotion() membershipPlan {
	for _, member := range c.membership.members {
		if member.Voter || protocol.IsGateway(member.Name) {
			continue
		}
		p := c.findPeer(member.Name)
		if status := c.getFreshStatus(p); status.GetModelsRepaired() && status.RaftId == member.RaftId && p.incarnation == member.Incarnation &&
			c.leadership.acknowledged[member.RaftId].GetIndex() >= max(c.getPastCommitIndex(maxLearnerLagTicks), c.membership.entry.GetIndex()) {
			voter := proto.CloneOf(member)
			voter.Voter = true
			return membershipPlan{members: c.membership.listMembersWith(voter)}
		}
	}
	return membershipPlan{}
}
