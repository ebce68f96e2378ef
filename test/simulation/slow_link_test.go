package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
)

// limitLinks makes the sums on the selected links progress until their deadline. Probes and bitmaps still pass.
func (e *exchange) limitLinks(isSlow func(sender, receiver string) bool) {
	e.getSumFailureDelay = func(p *process, call coordinator.CollectCall) time.Duration {
		if isSlow(call.Peer.Name, p.name) {
			return call.MaxDuration
		}
		return 0
	}
}

func (e *exchange) getCoordinatorAndPeer() (coordinatorName, peerName string) {
	e.waitForVersions(3) // The study moves while aggregators start.
	name := e.getStudy(1).GetCoordinator()
	return name, e.processes[slices.IndexFunc(e.processes[:], func(p *process) bool { return p.name != name })].name
}

func TestRoundsAvoidLinksThatAreTooSlowForASum(t *testing.T) {
	for name, affectedRoundCount := range map[string]int{"to coordinator": 1, "from peer": 1, "all": 2} {
		t.Run(name, func(t *testing.T) {
			e := newRunningExchange(t, options{patientCount: 30})
			coordinatorName, peerName := e.getCoordinatorAndPeer()
			e.limitLinks(func(sender, receiver string) bool {
				return map[string]bool{"to coordinator": receiver == coordinatorName, "from peer": sender == peerName, "all": true}[name]
			})
			first := e.getRoundNumber()
			for i := range uint64(affectedRoundCount) {
				e.waitForRoundEnd(first + i)
			}
			e.requireUnaffectedRounds()
		})
	}
}

func TestRoundsAvoidAPeerWhoseSumsStallRepeatedly(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 30})
	_, peerName := e.getCoordinatorAndPeer()
	e.getSumFailureDelay = func(_ *process, call coordinator.CollectCall) time.Duration {
		return map[string]time.Duration{peerName: call.Timeout}[call.Peer.Name]
	}
	e.requireUnaffectedRounds()
}

func TestSlowPeerIsRetriedWithBackoff(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 30})
	coordinatorName, peerName := e.getCoordinatorAndPeer()
	failureCount := 0
	e.limitLinks(func(sender, _ string) bool {
		if sender == peerName {
			failureCount++
		}
		return sender == peerName
	})
	// Each failure takes 25 s. The backoffs are 104 s and 208 s.
	e.RunFor(330 * time.Second)
	require.Equal(t, 2, failureCount)
	require.Equal(t, []string{peerName}, e.findProcess(coordinatorName).coordinator.NewPresence().GetSlowPeers())
	e.getSumFailureDelay = nil
	e.waitUntil("the backoff ends", func() bool { return len(e.findProcess(coordinatorName).coordinator.NewPresence().GetSlowPeers()) == 0 })
}

func TestCoordinatorThatStagesPastTheDeadlineGivesUpTheStudy(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 30})
	coordinatorName, _ := e.getCoordinatorAndPeer()
	e.onStep = func(p *process, _ uint32, s step) time.Duration {
		if p.name == coordinatorName && s == stepStageModel {
			return 50 * time.Second
		}
		return 0
	}
	e.waitUntil("the study moves", func() bool { return e.getStudy(1).GetCoordinator() != coordinatorName })
	e.requireUnaffectedRounds()
}
