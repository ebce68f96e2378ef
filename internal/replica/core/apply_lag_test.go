package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestMajorityLagsOnlyBehindAnOldCommit(t *testing.T) {
	c := &Core{name: "a", log: &memoryLog{hardState: &peerv1.HardState{Commit: 100}}, applies: applyQueue{appliedIndex: 100}}
	c.membership.members = []*v1.Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "learner"}}
	for _, name := range []string{"b", "c", "learner"} {
		c.getOrAddPeer(name).status = &peerv1.Probe{AppliedIndex: 99}
	}
	for range applyLagTicks {
		require.False(t, c.IsMajorityLagging())
		c.tickCount++
		c.recordCommitIndex()
	}
	require.True(t, c.IsMajorityLagging())
	c.findPeer("b").status.AppliedIndex = 100
	require.False(t, c.IsMajorityLagging())
	c.applies.appliedIndex = 99
	require.True(t, c.IsMajorityLagging())
	c.findPeer("c").status = nil
	require.False(t, c.IsMajorityLagging())
}
