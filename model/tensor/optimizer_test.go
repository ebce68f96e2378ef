package tensor

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// With these values one quantization step is 1, and every result below is exact.
var adamConfig = &fedfencev1.RoundConfig{ClipNorm: MaxQuantized, FedAdam: &fedfencev1.FedAdam{LearningRate: 3, Beta1: 0.5, Beta2: 0.75, Tau: 2}}

func prepareModel(t *testing.T, file []byte, config *fedfencev1.RoundConfig) *Model {
	initial, err := PrepareStudy(file, config)
	require.NoError(t, err)
	return parseValidModel(t, initial.File)
}

func computeNextModel(t *testing.T, parent *Model, sum Sum) *Model {
	file, err := parent.ComputeNextVersion(sum, 2, adamConfig)
	require.NoError(t, err)
	return parseValidModel(t, file)
}

func TestFedAdamCarriesItsStateInEachVersion(t *testing.T) {
	initial := prepareModel(t, encodeFile(unsortedHeader, 1, 2, 3), adamConfig)
	require.Equal(t, []Tensor{{"b", []uint64{1, 2}}, {"a", []uint64{}}}, initial.Tensors)
	require.Equal(t, make([]float32, 6), initial.optimizerState)

	rejected := computeNextModel(t, initial, Sum{100, 100, 100})
	first := computeNextModel(t, initial, Sum{16, -8, 0})
	require.NotEqual(t, rejected.Parameters, first.Parameters)
	require.Equal(t, []float32{4, -2, 0, 16, 4, 0}, first.optimizerState)
	require.Equal(t, []float32{1 + 3.0*4/6, 2 - 3.0*2/4, 3}, first.Parameters)

	second := computeNextModel(t, first, Sum{8, 4, 0})
	require.Equal(t, []float32{4, 0, 0, 16, 4, 0}, second.optimizerState)
	require.Equal(t, []float32{5, 0.5, 3}, second.Parameters)
	require.Equal(t, initial.header, second.header)
}

func TestNewStudyDoesNotInheritOptimizerState(t *testing.T) {
	file, err := prepareModel(t, encodeFile(pairHeader, 1, 2), adamConfig).ComputeNextVersion(Sum{16, -8}, 2, adamConfig)
	require.NoError(t, err)
	require.Equal(t, make([]float32, 4), prepareModel(t, file, adamConfig).optimizerState)
	averaged := prepareModel(t, file, nil)
	require.Empty(t, averaged.optimizerState)
	require.Equal(t, []float32{3, 0.5}, averaged.Parameters)
}

// The two products cancel only if each is rounded before the addition.
func TestFedAdamDoesNotFuseMultiplyAndAdd(t *testing.T) {
	adam, sensitiveCount := &fedfencev1.FedAdam{LearningRate: 1, Beta1: 0.9, Tau: 1}, 0
	for moment := float32(1); moment < 100; moment++ {
		product := float64(adam.GetBeta1() * float64(moment))
		mean := -product / (1 - adam.GetBeta1())
		if float64((1-adam.GetBeta1())*mean) != -product || math.FMA(adam.GetBeta1(), float64(moment), -product) == 0 {
			continue
		}
		sensitiveCount++
		first, second := moment, float32(0)
		require.Zero(t, applyAdam(adam, &first, &second, mean, math.Inf(1)))
	}
	require.Positive(t, sensitiveCount)
}

func TestFedAdamRejectsInvalidInput(t *testing.T) {
	_, err := prepareModel(t, encodeFile(pairHeader, 1, 2), nil).ComputeNextVersion(Sum{1, 1}, 1, adamConfig)
	require.ErrorContains(t, err, "lacks the tensor")
	overflowing := &fedfencev1.RoundConfig{ClipNorm: 1e30, FedAdam: NewFedAdam()}
	_, err = prepareModel(t, encodeFile(pairHeader, 1, 2), overflowing).ComputeNextVersion(Sum{0, MaxQuantized}, 1, overflowing)
	require.ErrorContains(t, err, `optimizer state is not finite for tensor "w" at index 1`)
	_, err = ParseModel(encodeFile(`{"fedfence.optimizer_state":{"dtype":"F32","shape":[2,1],"data_offsets":[0,8]},"w":{"dtype":"F32","shape":[1],"data_offsets":[8,12]}}`, 1, 2, 3))
	require.ErrorContains(t, err, "is reserved")

	const count = MaxModelSize / float32Size / 3
	large, err := BuildModel([]Tensor{{"w", []uint64{count}}}, make([]float32, count), nil)
	require.NoError(t, err)
	_, err = PrepareStudy(large, adamConfig)
	require.ErrorContains(t, err, "with any state of fedadam, above the limit")
}
