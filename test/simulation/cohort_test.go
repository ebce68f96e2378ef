package simulation

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

var jitterSeedCount = flag.Uint64("jitter-seed-count", 12, "number of seeds of TestEveryCohortFillsInTheFirstHalfOfItsRound")

// The tests of package schedule model quota and the ledger. This one runs the production code for both.
func TestEveryCohortFillsInTheFirstHalfOfItsRound(t *testing.T) {
	testprogram.SkipIfShort(t)
	// The first seeds showed causes in journal/bugs/short-cohorts-in-random-workloads.md.
	for _, o := range []options{{jitterSeed: 45}, {jitterSeed: 86}, {seed: 231, jitterSeed: 231}} {
		runCohortTests(t, o)
	}
	for seed := range *jitterSeedCount {
		runCohortTests(t, options{jitterSeed: seed})
	}
}

func runCohortTests(t *testing.T, seeds options) {
	for i, cohortSize := range []int{20, 60, 150, 20, 60, 150} {
		o := seeds
		o.patientCount, o.cohortSize, o.followsAppointments, o.omitsProofs = 200, cohortSize, true, i >= 3
		t.Run(fmt.Sprintf("%d-%d/%d/omitsProofs=%v", o.seed, o.jitterSeed, cohortSize, o.omitsProofs), func(t *testing.T) {
			e := newRunningExchange(t, o)
			for range 12 {
				number := e.getRoundNumber() + 1
				e.waitUntil("the next round opens", func() bool { return e.getRoundNumber() == number })
				e.RunFor(roundDuration / 2)
				selectedCount := 0
				for _, p := range e.patients {
					if p.selectedRounds[1] == number {
						selectedCount++
					}
				}
				require.GreaterOrEqual(t, 100*selectedCount, 99*cohortSize, "round %d", number)
			}
		})
	}
}
