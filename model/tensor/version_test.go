package tensor

import (
	"math"
	"slices"
	"testing"

	"github.com/nlpodyssey/safetensors"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// study does the arithmetic of devices, an aggregator and a coordinator.
type study struct {
	t      *testing.T
	file   []byte
	format UpdateFormat
	adam   *fedfencev1.FedAdam
	noise  Sum
}

func newStudy(t *testing.T, file []byte, config *fedfencev1.RoundConfig, charge uint64) *study {
	initial, err := PrepareStudy(file, config)
	require.NoError(t, err)
	return &study{t: t, file: initial.File, format: NewUpdateFormat(initial.Config, initial.ParameterCount, charge), adam: config.GetFedAdam()}
}

func (s *study) runRound(deltas ...[]float32) []float32 {
	sum := s.format.NewSum()
	copy(sum, s.noise)
	downloaded := parseValidModel(s.t, RemoveOptimizerState(s.file))
	for _, delta := range deltas {
		payload, exponent, err := downloaded.EncodeUpdate(delta, s.format.ClipNorm, s.format.MaxScaleExponent, s.format.Charge > 0)
		require.NoError(s.t, err)
		require.Len(s.t, payload, s.format.GetPayloadSize())
		require.True(s.t, s.format.CheckNorm(payload, exponent))
		s.format.AddUpdate(sum, payload, exponent, 1)
	}
	var err error
	s.file, err = parseValidModel(s.t, s.file).ApplyAggregate(sum, uint64(len(deltas)), s.format, s.adam)
	require.NoError(s.t, err)
	return parseValidModel(s.t, s.file).Parameters
}

func TestUpdatesFarBelowTheClipNormAreAccurate(t *testing.T) {
	const count = 1_000_000
	s := newStudy(t, buildFile("", newStoredTensor("w", safetensors.F32, make([]float32, count)...)), &fedfencev1.RoundConfig{ClipNorm: 1}, 0)
	delta := slices.Repeat([]float32{1e-5}, count)
	next := s.runRound(delta, delta, delta)
	require.InEpsilon(t, 1e-5, slices.Min(next), 1e-4)
	require.InEpsilon(t, 1e-5, slices.Max(next), 1e-4)
}

func TestUpdatesOfDifferentScalesAddUp(t *testing.T) {
	s := newStudy(t, encodeFile(pairHeader, 0, 0), &fedfencev1.RoundConfig{ClipNorm: 100}, 0)
	require.InEpsilonSlice(t, []float32{30, -1e-6}, s.runRound([]float32{60, 0}, []float32{0, -2e-6}), 1e-4)
}

func TestLargestCohortsDoNotOverflow(t *testing.T) {
	for _, maxWeight := range []uint32{1, 100, math.MaxUint16} {
		for _, cohortSize := range []uint32{1, 1<<15 - 1, 1<<24 - 1} {
			s := newStudy(t, encodeFile(pairHeader, 0, 0), &fedfencev1.RoundConfig{ClipNorm: 1, CohortSize: cohortSize, MaxWeight: maxWeight}, 0)
			sum, totalWeight := s.format.NewSum(), 4*uint64(cohortSize)*uint64(maxWeight)
			s.format.AddUpdate(sum, encodePayload(0, MaxQuantized), 0, int64(totalWeight))
			next, err := parseValidModel(t, s.file).ApplyAggregate(sum, totalWeight, s.format, nil)
			require.NoError(t, err)
			require.Equal(t, encodeFile(pairHeader, 0, 1), next)
			_, err = parseValidModel(t, s.file).ApplyAggregate(sum, 2*maxSumWeight>>s.format.MaxScaleExponent, s.format, nil)
			require.ErrorContains(t, err, "total weight is")
		}
	}
}

var normalizationFile = buildFile("",
	newStoredTensor[int64]("norm.num_batches_tracked", safetensors.I64, 7),
	newStoredTensor[float32]("norm.running_mean", safetensors.F32, 0, 0),
	newStoredTensor[float32]("norm.running_var", safetensors.F32, 0.02, 1),
	newStoredTensor[float32]("norm.weight", safetensors.F32, 0))

func TestStatisticsAreAveragedAndTakeUpNoClipNorm(t *testing.T) {
	first, second := []float32{400, 2e5, -0.003, -0.01, 4e9, 0.5}, []float32{600, 3e5, -0.001, -0.01, 6e9, 0.5}
	averaged := newStudy(t, normalizationFile, &fedfencev1.RoundConfig{ClipNorm: 1}, 0).runRound(first, second)
	require.InEpsilonSlice(t, []float32{507, 2.5e5, -0.002, 0.01, 5e9, 0.5}, averaged, 1e-4)
	adapted := newStudy(t, normalizationFile, &fedfencev1.RoundConfig{ClipNorm: 1, FedAdam: NewFedAdam()}, 0).runRound(first, second)
	require.Equal(t, averaged[:5], adapted[:5])
	require.InEpsilon(t, 0.01*0.5/(0.05+0.001), adapted[5], 1e-4)
}

func TestVarianceStaysNonnegative(t *testing.T) {
	s := newStudy(t, normalizationFile, &fedfencev1.RoundConfig{ClipNorm: 1}, 0)
	require.Equal(t, []float32{7, -5, 0, 0, 1, 0}, s.runRound([]float32{0, -5, 0, -5, 0, 0}))
	_, _, err := parseValidModel(t, s.file).EncodeUpdate([]float32{0, 0, 0, 1e14, 0, 0}, 1, 0, false)
	require.ErrorContains(t, err, `tensor "norm.running_var"`)
}

func TestPrivateStatisticsShareTheNormBoundAndReceiveNoise(t *testing.T) {
	config := &fedfencev1.RoundConfig{ClipNorm: 1}
	small := newStudy(t, normalizationFile, config, 1).runRound([]float32{0, 0.1, 0, -0.005, 0.2, 0.5})
	require.InDeltaSlice(t, []float32{7, 0.1, 0, 0.015, 1.2, 0.5}, small, 1e-4)
	large := newStudy(t, normalizationFile, config, 1).runRound([]float32{500, 1e5, -1e5, 1e9, 1e9, 0.5})
	require.InDeltaSlice(t, []float32{7, 0.25, -0.25, 0.025, 1.25, 0.5}, large, 1e-4)

	s := newStudy(t, normalizationFile, config, 1)
	s.noise = slices.Repeat(Sum{-MaxQuantized}, 6)
	unit := float32(math.Sqrt(5) / 2)
	require.InDeltaSlice(t, []float32{6, -unit, -unit, 0.01, 0.5, -1}, s.runRound(make([]float32, 6)), 1e-6)
}

func TestPrivateRoundNeverFailsOnAValue(t *testing.T) {
	for _, adam := range []*fedfencev1.FedAdam{nil, {LearningRate: math.MaxFloat32, Tau: math.SmallestNonzeroFloat64}} {
		s := newStudy(t, encodeFile(pairHeader, math.MaxFloat32, 0), &fedfencev1.RoundConfig{ClipNorm: math.MaxFloat32, FedAdam: adam}, 1)
		s.noise = Sum{0, -9 * MaxQuantized}
		require.Equal(t, []float32{math.MaxFloat32, -math.MaxFloat32}, s.runRound([]float32{math.MaxFloat32, 0}))
	}
}

// mixedFile has the order of safetensors.torch.save_file. Its 16-bit floats are 1.5 and -2.
var mixedFile = buildFile(`{"frozen":"constant"}`,
	newStoredTensor[int64]("steps", safetensors.I64, 1<<62+1, -3),
	newStoredTensor("double", safetensors.F64, 0.1, 0.1),
	newStoredTensor[float32]("frozen", safetensors.F32, 5),
	newStoredTensor[uint16]("brain", safetensors.BF16, 0x3fc0),
	newStoredTensor[uint16]("half", safetensors.F16, 0xc000),
	newStoredTensor[int8]("small", safetensors.I8, -100),
	newStoredTensor[uint8]("byte", safetensors.U8, 200),
	newStoredTensor("mask", safetensors.BOOL, true))

func TestEveryDataTypeTrainsWithoutLoss(t *testing.T) {
	s := newStudy(t, mixedFile, &fedfencev1.RoundConfig{ClipNorm: MaxQuantized}, 0)
	require.Equal(t, 8, parseValidModel(t, s.file).CountTrainedValues())
	const change = 0x1p-20
	s.runRound([]float32{2, -4, 0, change, 9, change, change, -100, 100, -1})
	require.Equal(t, buildFile(`{"byte":"counter","frozen":"constant","mask":"constant","small":"counter","steps":"counter"}`,
		newStoredTensor[int64]("steps", safetensors.I64, 1<<62+3, -7),
		newStoredTensor("double", safetensors.F64, 0.1, float64(0.1)+change),
		newStoredTensor[float32]("frozen", safetensors.F32, 5),
		newStoredTensor[float32]("brain", safetensors.F32, 1.5+change),
		newStoredTensor[float32]("half", safetensors.F32, -2+change),
		newStoredTensor[int8]("small", safetensors.I8, math.MinInt8),
		newStoredTensor[uint8]("byte", safetensors.U8, math.MaxUint8),
		newStoredTensor("mask", safetensors.BOOL, true)), s.file)
}

func TestRemoveOptimizerStateLeavesTheResearchersTensors(t *testing.T) {
	plain, adapted := newStudy(t, mixedFile, nil, 0).file, newStudy(t, mixedFile, adamConfig, 0).file
	require.NotEqual(t, plain, adapted)
	require.Equal(t, plain, RemoveOptimizerState(adapted))
	file := encodeFile(unsortedHeader, 1, 2, 3)
	require.Equal(t, file, RemoveOptimizerState(newStudy(t, file, nil, 0).file))
}

func TestKindsAreInferredUnlessDeclared(t *testing.T) {
	newVector := func(name string) storedTensor { return newStoredTensor[float32](name, safetensors.F32, 0, 1) }
	newCounter := func(name string) storedTensor {
		return storedTensor{Tensor{Name: name}, safetensors.I64, make([]byte, 8)}
	}
	file := buildFile(`{"a.running_mean":"weight","scale":"statistic"}`,
		newVector("a.running_mean"), newVector("b/moving_variance:0"), newVector("not_running_var"), newVector("scale"), newCounter("steps"),
		newVector("parameter_000000"), newVector("parameter_000001"), newVector("parameter_000002"), newCounter("parameter_000003"))
	require.JSONEq(t, `{"a.running_mean":"weight", "b/moving_variance:0":"variance", "scale":"statistic", "steps":"counter",
		"parameter_000001":"statistic", "parameter_000002":"variance", "parameter_000003":"counter"}`, prepareModel(t, file, nil).Metadata[KindsMetadataKey])
}
