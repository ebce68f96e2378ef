package privacy

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

func newStudySeed(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func TestThresholdIsTheMinimumWithoutASeedOrOtherContributors(t *testing.T) {
	require.EqualValues(t, 20, DrawThreshold(nil, 1, 20))
	require.EqualValues(t, 1, DrawThreshold(newStudySeed(0), 1, 1))
}

func TestThresholdIsBetweenTheMinimumAndTheSufficientCount(t *testing.T) {
	t.Parallel()
	const roundCount = 1000
	for _, minCount := range []uint32{2, 3, 5, 20, 250, 5000} {
		for study := range uint64(20) {
			abortCount := 0
			for round := uint64(1); round <= roundCount; round++ {
				threshold := DrawThreshold(newStudySeed(study), round, minCount)
				require.GreaterOrEqual(t, threshold, uint64(minCount))
				if threshold > uint64(ComputeSufficientCount(minCount)) {
					abortCount++
				}
			}
			require.Less(t, abortCount, roundCount/20, "minimum %d", minCount)
		}
	}
}

// The study has 19 known contributors and one recruit, so any version proves that the recruit is eligible.
func TestRepeatedRoundsDoNotReachTheSignedMinimum(t *testing.T) {
	t.Parallel()
	const studyCount, roundCount, minCount = 400, 3000, 20
	publishedCount := 0
	for study := range uint64(studyCount) {
		for round := uint64(1); round <= roundCount; round++ {
			if DrawThreshold(newStudySeed(study), round, minCount) == minCount {
				publishedCount++
				break
			}
		}
	}
	t.Logf("%d of %d studies published", publishedCount, studyCount)
	require.LessOrEqual(t, publishedCount, studyCount/100)
}

// computePublicationProbability is the cumulative distribution of DrawThreshold at excess contributors above the minimum and offset.
func computePublicationProbability(offset, round uint64, excess int) float64 {
	ratio, limit := math.Exp(-1/float64(offset)), computeTailExponent(round)*float64(excess)
	if limit < 0 {
		return math.Pow(ratio, -limit) / (1 + ratio)
	}
	return 1 - math.Pow(ratio, limit+1)/(1+ratio)
}

// measureGuessAccuracy returns the share of right guesses of a recruit's eligibility. The observer knows the offset and all other contributors,
// keeps their number where it learns most, and applies the likelihood ratio test to every round's outcome until the recruit's budget is spent.
func measureGuessAccuracy(trialCount uint64, minCount uint32, firstRound, maxVersionCount uint64) float64 {
	correctCount := 0.0
	for trial := range trialCount {
		seed, isEligible := newStudySeed(trial), trial%2 == 1
		offset := drawOffset(seed, minCount)
		excess := -1 - int(1.5*float64(offset)/computeTailExponent(firstRound))
		count, logRatio := uint64(int(uint64(minCount)+offset+trial%2)+excess), 0.0
		for round, versionCount := firstRound, uint64(0); versionCount < maxVersionCount; round++ {
			with, without := computePublicationProbability(offset, round, excess+1), computePublicationProbability(offset, round, excess)
			if count >= DrawThreshold(seed, round, minCount) {
				versionCount++
			} else {
				with, without = 1-with, 1-without
			}
			logRatio += math.Log(with / without)
		}
		if isEligible == (logRatio > 0) {
			correctCount++
		}
	}
	return correctCount / float64(trialCount)
}

func TestKnownBugRoundOutcomesDiscloseEligibilityAtASmallMinimum(t *testing.T) {
	require.Greater(t, measureGuessAccuracy(100, 20, 1, 35), 0.9, "if outcomes now disclose less, update minimum-contributors-discloses-eligibility.md")
}

// docs/reference/privacy.md states these limits.
func TestAllRoundOutcomesTogetherDiscloseTheStatedLimit(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	const trialCount = 1500
	for _, test := range []struct {
		minCount                 uint32
		firstRound, versionCount uint64
		maxAccuracy              float64
	}{
		{20, 1, 1, 0.66}, {20, 1, 35, 0.996}, {100, 1, 1, 0.54}, {100, 1, 35, 0.71}, {100, 100_000, 35, 0.87}, {500, 1, 35, 0.55}, {500, 100_000, 35, 0.59},
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			accuracy := measureGuessAccuracy(trialCount, test.minCount, test.firstRound, test.versionCount)
			t.Logf("%+v: %.1f%% right", test, 100*accuracy)
			require.Less(t, accuracy, test.maxAccuracy+3*math.Sqrt(test.maxAccuracy*(1-test.maxAccuracy)/trialCount))
		})
	}
}

func TestStudiesHaveDifferentOffsets(t *testing.T) {
	var offsets []uint64
	for study := range uint64(100) {
		offsets = append(offsets, drawOffset(newStudySeed(study), 20))
	}
	slices.Sort(offsets)
	require.Equal(t, []uint64{12, 13, 14, 15, 16}, slices.Compact(offsets))
}
