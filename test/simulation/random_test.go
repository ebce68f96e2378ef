package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

var (
	firstSeed  = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount  = flag.Uint64("seed-count", 40, "number of seeds of TestRandomFaults")
	seedOffset = flag.Uint64("seed-offset", 0, "added to every seed: see journal/measurements/scheduler-seeds.md")
)

const faultDuration = 12 * time.Second

var uniformWorkload = options{studyCount: 2, patientCount: 10, cohortSize: 8}

// repeatUntil runs action at random intervals of at most maxInterval until the simulated time end.
func (e *exchange) repeatUntil(end, maxInterval time.Duration, action func()) {
	e.ScheduleAction(e.DrawDuration(maxInterval), func() {
		if e.GetElapsedTime() < end {
			action()
			e.repeatUntil(end, maxInterval, action)
		}
	})
}

func (e *exchange) injectAggregatorFault() {
	index := e.Random.IntN(aggregatorCount)
	p := e.processes[index]
	switch e.Random.IntN(5) {
	case 0:
		p.crashProcess()
		e.ScheduleAction(e.DrawDuration(2*time.Second), func() { e.startAggregator(index) })
	case 1:
		p.pauseProcess(e.DrawDuration(3 * time.Second))
	case 2:
		e.isolateNodes(p.name)
	case 3:
		e.isolateNodes(p.name, e.Replicas[e.Random.IntN(len(e.Replicas))].Name)
	case 4:
		e.Network.BlockLink(p.name, getAggregatorName((index+1)%aggregatorCount))
	}
}

func (e *exchange) changeConsent() {
	p, study := e.patients[e.Random.IntN(len(e.patients))], 1+e.Random.Uint32N(uint32(e.studyCount))
	switch e.Random.IntN(10) {
	case 0:
		p.revokeMandate(protocol.AllStudies)
	case 1, 2:
		p.revokeMandate(study)
	case 3:
		p.grantMandate(study, scope, e.DrawDuration(3*time.Second))
	case 4:
		p.grantMandate(study, protocol.Scope{Purpose: scope.Purpose, Fields: []string{"sleep"}, Currency: scope.Currency}, longLifetime)
	default:
		p.grantMandate(study, scope, longLifetime)
	}
}

// runRandomFaults requires progress once the faults stop, and returns a summary of the whole run.
func runRandomFaults(t *testing.T, seed uint64, workload options) string {
	workload.seed, workload.replicaCount = seed, []int{3, 3, 5}[seed%3]
	e := newExchange(t, workload)
	end := e.GetElapsedTime() + faultDuration
	e.repeatUntil(end, 3*time.Second, e.injectAggregatorFault)
	e.repeatUntil(end, 500*time.Millisecond, e.changeConsent)
	// Consent changes and pauses between the steps of a publication are the rare orders that matter.
	e.onStep = func(p *process, _ uint32, _ step) time.Duration {
		switch draw := e.Random.IntN(40); {
		case e.GetElapsedTime() >= end:
		case draw == 0:
			p.pauseProcess(e.DrawDuration(3 * time.Second))
		case draw < 10:
			e.changeConsent()
			return e.DrawDuration(30 * time.Millisecond)
		}
		return 0
	}
	// Every other seed spares the ledger, so that more of its rounds reach publication.
	if seed%2 == 0 {
		e.RunWithFaults(faultDuration)
	} else {
		e.repeatUntil(end, 3*time.Second, e.Network.UnblockLinks)
		e.RunFor(faultDuration)
		e.Network.UnblockLinks()
	}
	e.waitUntil("the ledger is healthy", e.IsHealthy)
	e.RunFor(roundDuration)
	for _, p := range e.patients {
		for study := range uint32(e.studyCount) {
			p.grantMandate(study+1, scope, longLifetime)
		}
	}
	e.waitForVersions(2)
	return fmt.Sprint(e.GetElapsedTime(), e.modelHashes, e.rejectionCounts, len(e.admissions), e.Random.Uint64())
}

func TestRandomFaults(t *testing.T) { runAllSeeds(t, uniformWorkload) }

// Revocations between attempts change the weight cap, or are subtracted under it.
func TestRandomFaultsWithSkewedWeights(t *testing.T) {
	runAllSeeds(t, options{patientCount: 16, cohortSize: 14, skewsWeights: true})
}

func runAllSeeds(t *testing.T, workload options) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, workload)
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(3) {
		require.Equal(t, runRandomFaults(t, seed, uniformWorkload), runRandomFaults(t, seed, uniformWorkload))
	}
}
