package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func skipWithSeedOffset(t *testing.T) {
	if *seedOffset != 0 {
		t.Skip("the bug needs this test's own seed")
	}
}

// 15% of the patients revoke in one round, and the next round's invitations were issued before.
func TestKnownBugRandomWorkloadHasAShortRound(t *testing.T) {
	skipWithSeedOffset(t)
	const seed = 208_662
	var m measurement
	m.addRun(comparison{scenario: drawScenario(seed), firstRound: 1}, seed)
	require.Positive(t, m.shortRoundCount, "if all rounds now fill, update short-cohorts-with-other-seeds.md")
}

func TestKnownBugCohortsOfPhonesAreShortUntilTheLevelFollows(t *testing.T) {
	skipWithSeedOffset(t)
	require.Less(t, slices.Min(countPhoneSelections(9500, 1, 1)), slices.Min(countPhoneSelections(0, 0, 1))/2,
		"if cohorts no longer decline, update ineligible-signers-reduce-phone-cohorts.md")
}
