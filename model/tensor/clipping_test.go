package tensor

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestIndicatorsGiveTheClippedShareWithinTheNormBound(t *testing.T) {
	file, err := BuildModel([]Tensor{{Name: "weight"}}, []float32{0}, nil)
	require.NoError(t, err)
	model, err := ParseModel(file)
	require.NoError(t, err)
	format := NewUpdateFormat(&fedfencev1.RoundConfig{ClipNorm: 2, ReportsClipping: true}, 1, 500_000_000)
	sum := format.NewSum()
	for _, delta := range []float32{0.1, -0.1, 1.9, 100} {
		payload, err := model.EncodeUpdateWithIndicator([]float32{delta}, 2)
		require.NoError(t, err)
		require.True(t, format.CheckNorm(payload, 0))
		format.AddUpdate(sum, payload, 0, 1)
	}
	require.False(t, format.CheckNorm([]byte{0xff, 0x7f, 0, 1}, 0), "the indicator counts toward the norm")
	share := format.EstimateClippedShare(sum, 0, 4)
	require.InDeltaSlice(t, []float64{0.25, 0.98}, []float64{share.GetValue(), share.GetMargin()}, 1e-3)
	file, err = model.ApplyAggregate(sum, 4, format, nil)
	require.NoError(t, err)
	model, err = ParseModel(file)
	require.NoError(t, err)
	require.InDelta(t, (1.9+math.Sqrt(15)/2)/4, model.Parameters[0], 1e-3)
}

func TestSizeOfAQueryResultDoesNotDependOnItsValues(t *testing.T) {
	for _, value := range []FixedWidthFloat{0, -0.5, 1.0 / MaxQuantized, -3e14} {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		require.Len(t, encoded, 23)
	}
}
