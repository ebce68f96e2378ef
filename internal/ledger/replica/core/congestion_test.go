package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

func TestAppendIsRepeatedOnlyAfterALaterProbeIsEchoed(t *testing.T) {
	c, follower := &Core{now: time.Second}, new(peer)
	isDropped := func(previousIndex uint64) bool {
		return c.dropsRepeatedAppend(follower, &raftpb.Message{Type: new(raftpb.MsgApp), Index: &previousIndex, Entries: []*raftpb.Entry{{}}})
	}
	require.False(t, isDropped(1))
	require.True(t, isDropped(1))
	require.False(t, isDropped(2), "other entries")
	follower.status = &peerv1.Probe{EchoMonotonicNs: int64(2 * time.Second)}
	require.False(t, isDropped(2), "the first copy is lost")
	follower.status.WriteSlow = true
	require.True(t, isDropped(2), "the response waits for the follower's disk")
}
