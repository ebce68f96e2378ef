package operator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/health"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newVoterRecord(name command.UserText, isDiskReserved bool) MemberRecord {
	status := &fedfencev1.ReplicaStatus{Member: &fedfencev1.Member{Voter: true}, Serving: true, Leader: "a", ClockConfirmed: true, DiskReserved: isDiskReserved}
	return MemberRecord{Name: name, Role: "voter", isHealthy: health.CheckReplica(status) == nil}
}

func TestRemovalOfAHealthyVoterRequiresAMajorityWithDiskSpace(t *testing.T) {
	listReasons := func(isRemainingReserved, isRemovedReserved bool) []string {
		remaining := []MemberRecord{newVoterRecord("a", false), newVoterRecord("b", isRemainingReserved)}
		return listRemovalBlockingReasons(remaining, func() MemberRecord { return newVoterRecord("c", isRemovedReserved) })
	}
	require.Empty(t, listReasons(false, false))
	require.NotEmpty(t, listReasons(true, false))
	require.Empty(t, listReasons(true, true))
}

func TestOneStalledPollDoesNotUseUpTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var resumeTime time.Time
		require.NoError(t, pollUntilDone(t.Context(), 6*time.Second, func() (bool, error) {
			if resumeTime.IsZero() {
				time.Sleep(time.Minute)
				resumeTime = time.Now()
			}
			return false, nil
		}))
		require.InDelta(t, 4, time.Since(resumeTime).Seconds(), 0.3)
	})
}

func TestRemovalOfANonMemberIsNotRepeated(t *testing.T) {
	started := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	credential, err := started.LoadCredential(pki.RoleOperator)
	require.NoError(t, err)
	var requestCount atomic.Int64
	exchange := clustertest.NewClient(t, started.Description, client.Options{Credential: &credential, Observer: func(attempt client.Attempt) {
		if attempt.Operation == "RemoveMember" && attempt.Number == 1 {
			requestCount.Add(1)
		}
	}})
	cmd := newMemberRemoveCommand()
	cmd.Flags().Duration(command.TimeoutFlag, time.Minute, "")
	require.NoError(t, removeMember(t.Context(), cmd, exchange, "ledger-9"))
	require.EqualValues(t, 1, requestCount.Load())
}
