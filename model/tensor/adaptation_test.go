package tensor

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestUpdatesOfZerosDoNotMoveTheAdaptedClipNorm(t *testing.T) {
	const trainedCount, zeroCount = 20, 30
	file, err := BuildModel([]Tensor{{Name: "weight"}}, []float32{0}, nil)
	require.NoError(t, err)
	model, err := ParseModel(file)
	require.NoError(t, err)
	for _, target := range []float64{0.1, 0.5, 0.9} {
		config := &fedfencev1.RoundConfig{ClipNorm: 10, ReportsClipping: true, TargetClippedShare: target}
		for range 500 {
			format, updates := NewUpdateFormat(config, 1, 1e10), make([]WeightedUpdate, trainedCount+zeroCount)
			var sums IndicatorSums
			for i := range updates {
				payload := make([]byte, format.GetPayloadSize())
				if i < trainedCount {
					payload, err = model.EncodeUpdateWithIndicator([]float32{float32(i + 1)}, config.GetClipNorm())
					require.NoError(t, err)
				}
				updates[i] = WeightedUpdate{Parts: [][]byte{payload}, Weight: 1}
				format.AddIndicator(&sums, format.ReadIndicator(updates[i].Parts))
			}
			sum := format.NewSum()
			format.AddBatch(sum, updates)
			config.ClipNorm = AdaptClipNorm(config, format.EstimateClippedShare(sum, sums.Shift, trainedCount+zeroCount))
			for _, update := range updates {
				format.AddParts(sum, update.Parts, 0, -1)
			}
			require.Equal(t, format.NewSum(), sum, "a subtracted update leaves no residue")
		}
		require.InDelta(t, (1-target)*trainedCount+1, config.GetClipNorm(), 1.1, "target %v", target)
	}
}
