package schedule

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

var seedOffset = flag.Uint64("seed-offset", 0, "added to every seed: see journal/measurements/scheduler-seeds.md")

func newRandom(seed, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed+*seedOffset, stream))
}

func TestMain(m *testing.M) { testprogram.RunAtLowPriority(m) }
