package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEligibilityMarginGrowsByFourSiteRoundTrips(t *testing.T) {
	const boundary = (closeMs - uploadMs - 100) * time.Millisecond / 4
	for roundTrip, expectedCount := range map[time.Duration]int{boundary - time.Millisecond: 3, boundary + time.Millisecond: 0} {
		f := newFixture(t, newCorrectBehavior())
		f.maxSiteRoundTrip = roundTrip
		require.Equal(t, expectedCount, f.checkEvents().Rounds[1][0].EligibleCount)
	}
}
