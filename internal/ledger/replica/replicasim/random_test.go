package replicasim_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of each test with random faults")
	seedCount = flag.Uint64("seed-count", 20, "number of seeds of each test with random faults")
)

type faultRunner func(*replicasim.Cluster, time.Duration)

// startRandomLoad sends reads and writes to random replicas until stop is called.
func (s *simulation) startRandomLoad() (stop func()) {
	isLoaded := true
	var sendRequest func()
	sendRequest = func() {
		replica := s.Replicas[s.Random.IntN(len(s.Replicas))]
		if s.Random.IntN(3) == 0 {
			s.startRead(replica)
		} else {
			s.startWrite(replica, s.newEnrollment(s.newID()))
		}
		if isLoaded {
			s.ScheduleAction(s.DrawDuration(60*time.Millisecond), sendRequest)
		}
	}
	sendRequest()
	return func() { isLoaded = false }
}

// runRandomFaults returns a summary of every acknowledgement and of the final state.
func runRandomFaults(t *testing.T, seed uint64, runFaults faultRunner) string {
	return newSimulation(t, seed, []int{3, 5, 3, 5, 3, 3, 1}[seed%7]).runLoadWithFaults(runFaults)
}

func (s *simulation) runLoadWithFaults(runFaults faultRunner) string {
	stopLoad := s.startRandomLoad()
	runFaults(s.Cluster, 20*time.Second)
	s.waitUntilHealthy()
	stopLoad()
	for _, replica := range s.Replicas {
		result := s.startWrite(replica, s.newEnrollment(s.newID()))
		s.waitUntil(recoveryTimeout, result.isAnswered)
	}
	s.waitUntilHealthy()
	s.checkHistory(s.Replicas...)
	return fmt.Sprint(s.GetElapsedTime(), s.acknowledged, s.listStatuses())
}

func TestRandomFaults(t *testing.T) {
	testprogram.SkipIfShort(t)
	runSeeds(t, (*replicasim.Cluster).RunWithFaults)
}

func TestOverlappingRecoveries(t *testing.T) {
	testprogram.SkipIfShort(t)
	runSeeds(t, (*replicasim.Cluster).RunWithOverlappingRecoveries)
}

func TestOverlappingRecoveriesOfAnEvenMembership(t *testing.T) {
	testprogram.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			newSimulation(t, seed, []int{4, 4, 6}[seed%3]).runLoadWithFaults((*replicasim.Cluster).RunWithOverlappingRecoveries)
		})
	}
}

func runSeeds(t *testing.T, runFaults faultRunner) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, runFaults)
		})
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(2) {
		runFaults := (*replicasim.Cluster).RunWithFaults
		require.Equal(t, runRandomFaults(t, seed, runFaults), runRandomFaults(t, seed, runFaults))
	}
}
