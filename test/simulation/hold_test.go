package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
)

func (p *process) RenewHold(_ context.Context, request *fedfencev1.HoldRequest) (stop func()) {
	isStopped := false
	p.spawnTask(func(ctx context.Context) {
		for p.suspendTask(ctx, coordinator.HoldRenewalInterval) && !isStopped {
			_, _ = p.submitRequest(ctx, commitTimeout, &peerv1.Request{Kind: &peerv1.Request_Hold{Hold: request}})
		}
	})
	return func() { isStopped = true }
}

// Each retry takes 1.4 s, and a contributor revokes every 0.6 s.
func TestRenewedHoldDelaysNoRevocationBeyondOneSecond(t *testing.T) {
	const revocationInterval = 600 * time.Millisecond
	e := newRunningExchange(t, options{patientCount: 12})
	e.waitForVersions(3)
	number := e.waitForUploads()
	e.onStep = func(_ *process, _ uint32, s step) time.Duration {
		return map[step]time.Duration{stepStageModel: 1400 * time.Millisecond}[s]
	}
	startTime, earlierCount := e.GetElapsedTime(), len(e.acknowledgements)
	for index, p := range e.listUploaders() {
		e.ScheduleAction(time.Duration(index)*revocationInterval, func() { p.revokeMandate(1) })
	}
	round := e.waitForRoundEnd(number)
	requirePublished(t, round)
	require.Greater(t, round.GetCounts().GetPublishAttempts(), uint32(2), "the hold is renewed from the third attempt on")
	for index, a := range e.acknowledgements[earlierCount:] {
		require.Less(t, a.at-startTime-time.Duration(index)*revocationInterval, time.Second+commitTime)
	}
}

func TestCoordinatorWhoseRetriesOutlastTheHoldGivesUpTheStudy(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 12})
	coordinatorName, _ := e.getCoordinatorAndPeer()
	number, revokers := e.waitForUploads(), e.patients
	e.onStep = func(p *process, _ uint32, s step) time.Duration {
		if p.name != coordinatorName || s != stepStageModel || len(revokers) == 0 {
			return 0
		}
		revokers[0].revokeMandate(1)
		revokers = revokers[1:]
		return 2 * time.Second
	}
	requirePublished(t, e.waitForRoundEnd(number))
	require.NotEqual(t, coordinatorName, e.getStudy(1).GetCoordinator())
}
