package core

import (
	"fmt"
	"net"
	"slices"
	"unicode/utf8"

	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxMemberCount bounds the members that are not gateways, and the Raft IDs of the bootstrap members.
const maxMemberCount = 16

// committedMembership is a membership and the entry that set it. Its members are never modified.
type committedMembership struct {
	entry   *peerv1.EntryID
	members []*v1.Member
}

func (m committedMembership) findMember(matches func(*v1.Member) bool) *v1.Member {
	if index := slices.IndexFunc(m.members, matches); index >= 0 {
		return m.members[index]
	}
	return nil
}

func (m committedMembership) findByName(name string) *v1.Member {
	return m.findMember(func(member *v1.Member) bool { return member.Name == name })
}

func (m committedMembership) findByID(raftID uint64) *v1.Member {
	return m.findMember(func(member *v1.Member) bool { return member.RaftId == raftID })
}

// countVotingMembers counts the voters, and the learners that will become voters.
func (m committedMembership) countVotingMembers() (count int) {
	for _, member := range m.members {
		if !protocol.IsGateway(member.Name) {
			count++
		}
	}
	return count
}

func (m committedMembership) getQuorum() int {
	voterCount := 0
	for _, member := range m.members {
		if member.Voter {
			voterCount++
		}
	}
	return voterCount/2 + 1
}

func (m committedMembership) convertToProto() *v1.Membership {
	return &v1.Membership{Members: m.members}
}

func (m committedMembership) convertToConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range m.members {
		if member.Voter {
			state.Voters = append(state.Voters, member.RaftId)
		} else {
			state.Learners = append(state.Learners, member.RaftId)
		}
	}
	return state
}

// listMembersWith returns the members with member added, or in place of the one with its name.
func (m committedMembership) listMembersWith(member *v1.Member) []*v1.Member {
	members := slices.Clone(m.members)
	if index := slices.Index(members, m.findByName(member.Name)); index >= 0 {
		members[index] = member
		return members
	}
	return append(members, member)
}

// checkNewMember returns why member cannot be added, or an empty string.
func (m committedMembership) checkNewMember(member *v1.Member) string {
	if member.Name == "" || !utf8.ValidString(member.Name+member.Address) {
		return fmt.Sprintf("name %q and address %q must be non-empty UTF-8", member.Name, member.Address)
	}
	if _, _, err := net.SplitHostPort(member.Address); err != nil {
		return fmt.Sprintf("address %q is not host:port", member.Address)
	}
	if existing := m.findMember(func(other *v1.Member) bool { return other.Name == member.Name || other.Address == member.Address }); existing != nil {
		return fmt.Sprintf("member %s already exists at address %s", existing.Name, existing.Address)
	}
	kind, count, maxCount := "members", m.countVotingMembers(), maxMemberCount
	if protocol.IsGateway(member.Name) {
		kind, count, maxCount = "gateways", len(m.members)-count, protocol.MaxGatewayCount
	}
	if count >= maxCount {
		return fmt.Sprintf("the cluster already has the maximum of %d %s", maxCount, kind)
	}
	return ""
}

func (c *Core) setMembership(membership committedMembership) {
	c.membership, c.log.confState = membership, membership.convertToConfState()
	c.observeMembership(membership)
}

func (c *Core) observeMembership(membership committedMembership) {
	if membership.entry.GetIndex() <= c.latestMembership.entry.GetIndex() {
		return
	}
	c.latestMembership = membership
	for _, member := range membership.members {
		if member.Name == c.name {
			continue
		}
		p := c.getOrAddPeer(member.Name)
		p.observeIncarnation(member.Incarnation)
		if c.getFreshStatus(p) == nil {
			p.address = member.Address
		}
	}
}

// commitMembership applies a committed membership entry to Raft. The leader
// changes at most one voter per entry, or swaps one as in canSwapVoter, so no joint configuration is needed.
func (c *Core) commitMembership(entry *peerv1.LogEntry) {
	decoded, err := DecodeEntry(entry)
	requireNoError(err)
	previous, next := c.membership, committedMembership{entry: getEntryID(entry), members: decoded.Membership.Members}
	change := func(changeType raftpb.ConfChangeType, member *v1.Member) {
		c.config.Logger.Info("membership changed", "change", changeType, "member", member.Name, "raft_id", member.RaftId)
		c.node.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(member.RaftId)})
	}
	for _, member := range next.members {
		switch existing := previous.findByID(member.RaftId); {
		case member.Voter && !existing.GetVoter():
			change(raftpb.ConfChangeAddNode, member)
		case existing == nil:
			change(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range previous.members {
		if next.findByID(member.RaftId) == nil {
			change(raftpb.ConfChangeRemoveNode, member)
		}
	}
	c.setMembership(next)
	if c.leadership != nil {
		c.leadership.reads.restartConfirmation()
	}
	// Store the commit index, so that a restart does not return to the previous configuration.
	c.getNextRecord()
}

// commitLatestMembership lets a leaderless replica adopt a membership that is in
// its log and that a probe reported as committed. Otherwise it could wait forever
// for the vote of a removed member. Only a leader can advance the commit index of
// a running Raft node, so the node is restarted.
func (c *Core) commitLatestMembership() {
	entry, state := c.latestMembership.entry, c.log.hardState
	if entry.GetIndex() <= state.Commit || !c.log.containsEntry(entry) || !c.canRestartRaft() {
		return
	}
	c.log.hardState = &peerv1.HardState{Term: state.Term, Vote: state.Vote, Commit: entry.Index}
	c.startRaft()
}
