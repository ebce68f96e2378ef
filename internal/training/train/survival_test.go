package train

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSurvivalTargetsCountAPartialIntervalByItsFraction(t *testing.T) {
	survival := Survival{IntervalEnds: []float32{30, 90}}
	for _, test := range []struct {
		time                float32
		ifEvent, ifCensored []float32
	}{
		{0, []float32{0, 1}, []float32{0, 0}},
		{30, []float32{0, 1}, []float32{1, 0}},
		{15, []float32{0, 1}, []float32{0.5, 0}},
		{45, []float32{1, 1}, []float32{1.25, 0}},
		{90, []float32{1, 1}, []float32{2, 0}},
		{91, []float32{2, 0}, []float32{2, 0}},
		{-1, []float32{0, 0}, []float32{0, 0}},
		{float32(math.NaN()), []float32{0, 0}, []float32{0, 0}},
	} {
		require.Equal(t, test.ifEvent, survival.appendTargets(nil, test.time, true), test.time)
		require.Equal(t, test.ifCensored, survival.appendTargets(nil, test.time, false), test.time)
	}
}

func TestEvaluationCountsAPartialIntervalFromItsMiddle(t *testing.T) {
	logOdds, events := listIntervalsAtRisk([]float32{1, 2, 3, 4, 5, 6}, []float32{1.25, 0, 1.5, 0, 1, 1}, 2)
	require.Equal(t, []float32{1, 3, 4, 5, 6}, logOdds)
	require.Equal(t, []float32{0, 0, 0, 0, 1}, events)
}
