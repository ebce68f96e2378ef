package studyfile_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

// About a tenth of all seeds miss the target. This is the first that does, with a slope of 0.77.
func TestKnownBugNoisePutsTheSlopesOfARareOutcomeOver15PercentOff(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	const seed = 19
	patients := generateCohort(seed, 20_000, 1, -5.99, 0.9, 0.6, 0.4, 0.3, 0)
	slope := computeSlope(patients.fitFederated(patients.loadStudy(t), seed), patients.fitPooled())
	require.Greater(t, slope, 0.5, "the model has learned too little")
	require.Greater(t, math.Abs(slope-1), 0.15, "measure 100 seeds again, and update rare-outcome-slope-too-small.md")
}
