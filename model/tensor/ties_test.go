package tensor

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestTiedTensorGetsTheValuesOfItsSourceAndNoNoiseOfItsOwn(t *testing.T) {
	prepareTies := func(ties string) (*InitialVersion, error) {
		file, err := BuildModel([]Tensor{{Name: "decoder"}, {Name: "encoder"}, {Name: "bias"}}, []float32{1, 1, 0}, map[string]string{TiesMetadataKey: ties})
		require.NoError(t, err)
		return PrepareStudy(file, &fedfencev1.RoundConfig{ClipNorm: 1})
	}
	for _, invalid := range []string{`[]`, `{"decoder": "absent"}`, `{"decoder": "bias"}`, `{"decoder": "encoder", "encoder": "decoder"}`} {
		_, err := prepareTies(invalid)
		require.ErrorContains(t, err, TiesMetadataKey)
	}
	initial, err := prepareTies(`{"decoder": "encoder"}`)
	require.NoError(t, err)
	model, err := ParseModel(initial.File)
	require.NoError(t, err)
	require.Equal(t, 2, model.CountTrainedValues())
	file, err := model.ApplyAggregate(Sum{-9 * MaxQuantized, 2 * MaxQuantized, 0}, 1, NewUpdateFormat(initial.Config, 3, 1), nil)
	require.NoError(t, err)
	model, err = ParseModel(file)
	require.NoError(t, err)
	require.Equal(t, []float32{3, 3, 0}, model.Parameters)
}
