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
			_, _ = p.submitRequest(ctx, p.coordinator.GetTimeouts().GetLedgerTimeout(), &peerv1.Request{Kind: &peerv1.Request_Hold{Hold: request}})
		}
	})
	return func() { isStopped = true }
}

// Each retry takes 1.4 s, and a contributor revokes every 0.6 s.
func TestRenewedHoldDelaysNoRevocationBeyondOneSecond(t *testing.T) {
	const revocationInterval, stagingTime = 600 * time.Millisecond, 1400 * time.Millisecond
	e := newRunningExchange(t, options{patientCount: 12})
	e.waitForVersions(3)
	number := e.waitForUploads()
	revokers, earlierCount := e.listUploaders(), len(e.acknowledgements)
	var sendTimes []time.Duration
	// The third attempt has a revocation whose second ends before Publish. Without renewal, the fourth would be rejected too.
	firstDelays := []time.Duration{revocationInterval, revocationInterval, commitTime, revocationInterval}
	e.onStep = func(_ *process, _ uint32, s step) time.Duration {
		if s != stepStageModel || len(firstDelays) == 0 {
			return 0
		}
		for delay := firstDelays[0]; delay < stagingTime; delay += revocationInterval {
			p := revokers[len(sendTimes)]
			sendTimes = append(sendTimes, e.GetElapsedTime()+delay)
			e.ScheduleAction(delay, func() { p.revokeMandate(1) })
		}
		firstDelays = firstDelays[1:]
		return stagingTime
	}
	round := e.waitForRoundEnd(number)
	requirePublished(t, round)
	require.EqualValues(t, 4, round.GetCounts().GetPublishAttempts(), "the hold is renewed from the third attempt on")
	e.waitUntil("every revocation is acknowledged", func() bool { return len(e.acknowledgements) == earlierCount+len(sendTimes) })
	for index, a := range e.acknowledgements[earlierCount:] {
		require.Less(t, a.at-sendTimes[index], time.Second+commitTime)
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
