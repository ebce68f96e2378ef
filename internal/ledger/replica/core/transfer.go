package core

import (
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// TransferLeadership starts a transfer to the reachable voter with the longest
// log, unless one is in progress. It reports false if the replica does not lead,
// or if there is no such voter.
func (c *Core) TransferLeadership() bool {
	l := c.leadership
	if l == nil {
		return false
	}
	if c.node.BasicStatus().LeadTransferee != 0 {
		return true
	}
	var successor *v1.Member
	for _, member := range c.membership.members {
		isCandidate := member.Voter && member.Name != c.name && c.getFreshStatus(c.findPeer(member.Name)).GetActive()
		if isCandidate && (successor == nil || l.acknowledged[member.RaftId].GetIndex() > l.acknowledged[successor.RaftId].GetIndex()) {
			successor = member
		}
	}
	if successor == nil {
		return false
	}
	c.config.Logger.Info("transferring leadership", "successor", successor.Name)
	c.node.TransferLeader(successor.RaftId)
	return true
}
