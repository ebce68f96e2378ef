package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// The simulation applies a whole backlog in one task, whereas a real one has many tasks that are shorter than maxApplyLagTicks.
func TestBacklogOfEarlierTermsIsNoProgressOfALeader(t *testing.T) {
	r := newScriptedReplica(t)
	r.leadership = &leadership{term: leaderTerm, applyLagTicks: maxApplyLagTicks}
	r.finishLeaderEntry(&peerv1.LogEntry{Term: leaderTerm - 1, Index: 2}, nil)
	require.Equal(t, maxApplyLagTicks, r.leadership.applyLagTicks)
	r.finishLeaderEntry(&peerv1.LogEntry{Term: leaderTerm, Index: 3}, nil)
	require.Zero(t, r.leadership.applyLagTicks)
}
