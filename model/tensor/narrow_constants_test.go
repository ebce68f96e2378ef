package tensor

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/nlpodyssey/safetensors"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// encodeFrozenModel returns a file with a tensor of valueCount values, followed by a weight and a statistic.
func encodeFrozenModel(dataType safetensors.DType, valueCount int, tensorKind kind) []byte {
	return modelFile{metadata: map[string]string{KindsMetadataKey: `{"frozen":"` + string(tensorKind) + `"}`}, tensors: []storedTensor{
		{Tensor{"frozen", []uint64{uint64(valueCount)}}, dataType, bytes.Repeat([]byte{1}, valueCount*int(dataType.Size()))},
		{Tensor{"weight", []uint64{1}}, safetensors.F32, appendFloat32s(nil, 2)},
		{Tensor{"running_mean", []uint64{1}}, safetensors.F32, appendFloat32s(nil, 3)},
	}}.encodeFile()
}

func TestOnlyAModelWithExcessValuesHasNarrowConstants(t *testing.T) {
	for _, test := range []struct {
		dataType                    safetensors.DType
		valueCount, coordinateCount int
	}{
		{safetensors.BOOL, maxValueCount - 8, maxValueCount - 8},
		{safetensors.I8, 17_000_001, 4_250_001},
		{safetensors.I16, 17_000_000, 8_500_000},
		{safetensors.BOOL, MaxModelSize - 400, maxValueCount - 100},
	} {
		initial, err := PrepareStudy(encodeFrozenModel(test.dataType, test.valueCount, kindConstant), &fedfencev1.RoundConfig{ClipNorm: 1})
		require.NoError(t, err)
		require.Equal(t, test.coordinateCount+2, initial.ParameterCount)
		require.Equal(t, test.coordinateCount < test.valueCount, HasNarrowConstants(initial.File))
	}
	_, err := PrepareStudy(encodeFrozenModel(safetensors.I8, 17_000_000, kindCounter), nil)
	require.ErrorContains(t, err, constantsAdvice)
}

func TestUpdateChangesTheTensorsAfterANarrowConstant(t *testing.T) {
	const valueCount = maxValueCount + 1
	for name, test := range map[string]struct {
		charge         uint64
		adam           *fedfencev1.FedAdam
		expectedWeight float32
	}{"exact": {0, nil, 2.5}, "private": {1, nil, 2.5}, "FedAdam": {0, &fedfencev1.FedAdam{LearningRate: 0.25, Tau: 0.5}, 2.125}} {
		config := &fedfencev1.RoundConfig{ClipNorm: 1, MaxWeight: 1, ReportsClipping: true, FedAdam: test.adam}
		initial, err := PrepareStudy(encodeFrozenModel(safetensors.U8, valueCount, kindConstant), config)
		require.NoError(t, err)
		format := NewUpdateFormat(initial.Config, initial.ParameterCount, test.charge)
		download, err := ParseModel(DecodeDownload(NewDownloadFormat(format, 1, test.adam).EncodeDownload(initial.File)))
		require.NoError(t, err)
		trained := append(make([]float32, valueCount), 2.5, 3.125)
		delta := download.SubtractParameters(trained)
		payload, exponent, err := download.EncodeTrainedUpdate(trained, delta, 1, format.MaxScaleExponent, false)
		statisticChange := 0.125
		if format.HasClippingIndicator {
			statisticChange *= math.Sqrt(1 - indicatorNormShare*indicatorNormShare) // The indicator takes its part of the clip norm.
			payload, err = download.EncodeUpdateWithIndicator(delta, 1)
		}
		require.NoError(t, err)
		require.Len(t, payload, format.GetPayloadSize())
		sum := format.NewSum()
		format.AddUpdate(sum, payload, exponent, 1)
		parent, err := ParseParent(initial.File)
		require.NoError(t, err)
		file, err := parent.ComputeChild(nil, sum, 1, format, test.adam)
		require.NoError(t, err)
		child, err := ParseModel(file)
		require.NoError(t, err)
		require.True(t, slices.Equal(download.Parameters[:valueCount], child.Parameters[:valueCount]), name)
		require.InDeltaSlice(t, []float32{test.expectedWeight, float32(3 + statisticChange)}, child.Parameters[valueCount:], 1e-3, name)
	}
}
