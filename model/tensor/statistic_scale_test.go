package tensor

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestStatisticsAreMeasuredAgainstTheirOwnScales(t *testing.T) {
	s := newStudy(t, normalizationFile, &fedfencev1.RoundConfig{ClipNorm: 100}, 0)
	s.runRound([]float32{0, -200, 0, 0, 4999, 0})
	parent := parseValidModel(t, s.file)
	for expected, delta := range map[float64][]float32{
		0.5: {512, 20, 0, 0, 500, 50},
		2:   {1, 400, 0, 0, 0, 0},
		3:   {1, 0, 0, -3, 5000, 0},
	} {
		payload, _, err := parent.EncodeUpdate(delta, s.format.ClipNorm, 0, false)
		require.NoError(t, err)
		require.InDelta(t, expected, s.format.MeasureStatistics([][]byte{payload}, parent.ListStatisticScales()), 1e-9)
	}
}
