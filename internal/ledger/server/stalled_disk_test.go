package server

import (
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestStalledReplicaHasNoQuorum(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		require.Equal(t, !isStalled, hasQuorum(&fedfencev1.ReplicaStatus{Serving: true, Leader: "ledger-0", Stalled: isStalled}))
	}
}

func TestEachRequestedFileCheckWritesTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	history := rpc.NewHistoryServiceClient(c.httpClients[pki.RoleOperator], c.getURL(0))
	hashLog := func() []byte {
		digest := sha256.New()
		for _, path := range c.listDataFiles(0, "raft/*") {
			data, _ := os.ReadFile(path) // The replica may have renamed it.
			digest.Write(data)
		}
		return digest.Sum(nil)
	}
	for range 5 {
		previousHash := hashLog()
		c.waitUntil(func() bool {
			_, err := history.CheckHistory(c.ctx, &fedfencev1.CheckHistoryRequest{MaxCheckAgeMs: new(uint32(0))})
			return err == nil
		})
		require.NotEqual(t, previousHash, hashLog())
	}
}
