package coordinator

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestOnlyAStudyWithMostlyZerosPauses(t *testing.T) {
	const studyCount, versionCount, indicator = 200, 34, tensor.MaxQuantized / 4
	_, charge, err := privacy.ComputeBudget(privacy.DefaultEpsilon, privacy.DefaultMaxContributions)
	require.NoError(t, err)
	format := tensor.NewUpdateFormat(&fedfencev1.RoundConfig{ReportsClipping: true}, 0, charge)
	for _, test := range []struct {
		contributorCount, usefulCount int64
		pauseCount                    uint32
		// maxMedianVersion is 0 if no pause is expected.
		maxMedianVersion int
	}{{400, 0, 0, 1}, {100, 0, 0, 5}, {50, 0, 0, 17}, {2000, 800, 0, 1}, {2000, 0, 5, 1}, {2000, 800, 1, 0}, {400, 320, 0, 0}, {100, 100, 0, 0}, {20, 20, 0, 0}} {
		var pauseVersions []int
		for seed := range studyCount {
			study := &fedfencev1.Study{UsefulShare: &fedfencev1.UsefulShare{PauseCount: test.pauseCount}}
			for version := 1; version <= versionCount && !study.GetUsefulShare().GetPausesStudy(); version++ {
				noise, magnitude := privacy.SampleNoise(privacy.Seed{byte(seed), byte(version)}, charge, 2), test.usefulCount*indicator
				p := publication{
					Driver: &Driver{noise: roundNoise{values: noise}}, study: study,
					aggregate:  &aggregate{format: format, manifest: roaring.New(), sum: tensor.Sum{noise[0] - magnitude}, totalWeight: uint64(test.contributorCount)},
					collection: &collection{partials: []partialAggregate{{response: &fedfencev1.CollectResponse{ProcessId: 1, IndicatorMagnitude: &magnitude}}}},
				}
				if study.UsefulShare = p.measureClippedShare().GetUsefulShare(); study.GetUsefulShare().GetPausesStudy() {
					pauseVersions = append(pauseVersions, version)
				}
			}
		}
		t.Logf("%+v: %d of %d studies pause", test, len(pauseVersions), studyCount)
		if slices.Sort(pauseVersions); test.maxMedianVersion == 0 {
			require.LessOrEqual(t, len(pauseVersions), 1, "%+v", test)
		} else {
			require.Greater(t, len(pauseVersions), studyCount*95/100, "%+v", test)
			require.LessOrEqual(t, pauseVersions[studyCount/2], test.maxMedianVersion, "%+v", test)
		}
	}
}

func TestNoiseOfAnEstimatedCountDoesNotPauseAStudy(t *testing.T) {
	format := tensor.NewUpdateFormat(&fedfencev1.RoundConfig{ReportsClipping: true}, 0, 5e9)
	for estimatedCount, expected := range map[uint32]bool{30: false, 300: true} {
		p := publication{
			Driver:    &Driver{noise: roundNoise{values: []int64{0, 0}}},
			aggregate: &aggregate{format: format, sum: tensor.Sum{0}, estimate: &fedfencev1.CountEstimate{Value: estimatedCount, Margin: 20}},
		}
		require.Equal(t, expected, p.measureBothShares(tensor.IndicatorSums{Magnitude: tensor.MaxQuantized / 4}).GetUsefulShare().GetPausesStudy())
	}
}

// Three devices have useful updates, and their estimate is clamped to its margin.
func TestClampedEstimateIsNoEvidenceOfZeros(t *testing.T) {
	useful := adjustForEstimate(tensor.UsefulShare{Value: 3.0 / 50, Margin: 0.01}, &fedfencev1.CountEstimate{Value: 50, Margin: 50}, 2)
	require.Zero(t, addEvidence(nil, useful).GetEvidence())
}
