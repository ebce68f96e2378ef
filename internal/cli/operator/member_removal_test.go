package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/health"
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
