package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestBulkWritesWaitForVotersThatStillApply(t *testing.T) {
	c := &Core{name: "a", log: &memoryLog{hardState: &peerv1.HardState{Commit: 100}}, applies: applyQueue{appliedIndex: 100}}
	c.membership.members = []*v1.Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "learner"}}
	for _, name := range []string{"b", "c", "learner"} {
		c.getOrAddPeer(name).status = &peerv1.Probe{AppliedIndex: 99}
	}
	for range applyLagTicks {
		require.False(t, c.ShouldDelayBulkWrites())
		c.tickCount++
		c.recordCommitIndex()
	}
	require.True(t, c.ShouldDelayBulkWrites())
	c.findPeer("b").status.AppliedIndex = 100
	require.True(t, c.ShouldDelayBulkWrites(), "one slow voter")
	c.findPeer("c").status.WriteSlow = true
	require.False(t, c.ShouldDelayBulkWrites(), "a minority that waits for its log")
	c.findPeer("c").status.WriteSlow, c.findPeer("c").appliedAt = false, -applyStallTimeout
	require.False(t, c.ShouldDelayBulkWrites(), "a stalled minority")
	c.findPeer("b").status.AppliedIndex, c.findPeer("b").appliedAt = 99, -applyStallTimeout
	require.True(t, c.ShouldDelayBulkWrites(), "a stalled majority")
	c.findPeer("c").status = nil
	require.True(t, c.ShouldDelayBulkWrites(), "a stalled voter beside a silent one")
	c.findPeer("b").status.AppliedIndex = 100
	require.False(t, c.ShouldDelayBulkWrites(), "a silent voter")
	c.applies.appliedIndex = 99
	require.True(t, c.ShouldDelayBulkWrites(), "this replica")
}

func TestRoundTripOfAVoterIsNoApplyLag(t *testing.T) {
	c := &Core{name: "a", log: &memoryLog{hardState: &peerv1.HardState{}}}
	c.membership.members = []*v1.Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}}
	for range maxLearnerLagTicks {
		c.tickCount++
		c.log.hardState.Commit, c.applies.appliedIndex = c.tickCount, c.tickCount
		c.recordCommitIndex()
	}
	const roundTripTicks = 20
	distant := c.getOrAddPeer("b")
	distant.delay.baseRoundTrip, distant.status = roundTripTicks*TickInterval, &peerv1.Probe{AppliedIndex: c.tickCount - roundTripTicks}
	require.False(t, c.ShouldDelayBulkWrites())
	distant.status.AppliedIndex -= applyLagTicks
	require.True(t, c.ShouldDelayBulkWrites())
}
