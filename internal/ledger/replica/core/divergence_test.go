package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

func TestCommitIndexBeyondTheLogIsEvidenceOfRollback(t *testing.T) {
	r := newScriptedReplica(t)
	r.answerJoin(nil)
	r.receiveEnvelope("b", &peerv1.Envelope{RaftMessages: [][]byte{mustMarshalMessage(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(leaderTerm)), Commit: new(uint64(19)),
	})}})
	require.True(t, r.identity.RollbackSuspected)
	require.Equal(t, phaseProbing, r.recovery.phase)
}
