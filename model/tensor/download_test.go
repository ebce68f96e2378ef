package tensor

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nlpodyssey/safetensors"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func buildSineModel(t *testing.T, valueCount int, amplitude float64, metadata map[string]string) (file []byte, parameters []float32) {
	for i := range valueCount {
		parameters = append(parameters, float32(amplitude*math.Sin(float64(i))))
	}
	file, err := BuildModel([]Tensor{{"weight", []uint64{uint64(valueCount)}}}, parameters, metadata)
	require.NoError(t, err)
	return file, parameters
}

func TestDownloadHasTheFewestBitsThatTheRoundAllows(t *testing.T) {
	// This charge has a noise of 10 clip norms, which is 0.001 clip norms in the mean of the cohort.
	const charge, cohortSize, large = 5_000_000, 10_000, MinLargeParameterCount
	private, public := UpdateFormat{ClipNorm: 1, Charge: charge}, UpdateFormat{ClipNorm: 1}
	for name, test := range map[string]struct {
		format              UpdateFormat
		valueCount          int
		amplitude, maxError float64
		expectedType        safetensors.DType
		adam                *fedfencev1.FedAdam
		metadata            map[string]string
	}{
		"noise above the error of I8":    {private, 1000, 0.25, 0.001, safetensors.I8, nil, nil},
		"noise above the error of F16":   {private, 1000, 0.26, 0.001, safetensors.F16, nil, nil},
		"noise below the error of F16":   {private, 1000, 5, 0, safetensors.F32, nil, nil},
		"private and beyond F16":         {UpdateFormat{ClipNorm: 1e5, Charge: charge}, 1000, 1e5, 0, safetensors.F32, nil, nil},
		"private and below F16":          {private, 1000, 1e-9, 4e-12, safetensors.I8, nil, map[string]string{"key": "value"}},
		"low server learning rate":       {private, 1000, 0.25, 0, safetensors.F32, &fedfencev1.FedAdam{LearningRate: 1e-5, Tau: 0.001}, nil},
		"few values":                     {private, 255, 0.25, 0, safetensors.F32, nil, nil},
		"query":                          {NewQueryFormat(10, charge), large, 0.25, 0, safetensors.F32, nil, nil},
		"statistic":                      {private, large, 0.25, 0, safetensors.F32, nil, map[string]string{KindsMetadataKey: `{"weight":"statistic"}`}},
		"exact transfer":                 {private, large, 0.25, 0, safetensors.F32, nil, map[string]string{TransferMetadataKey: "exact"}},
		"small without noise":            {public, large - 1, 0.25, 0, safetensors.F32, nil, nil},
		"large without noise":            {public, large, 0.25, 0x1p-14, safetensors.F16, nil, nil},
		"large and beyond F16":           {UpdateFormat{ClipNorm: 1e9}, large, 1e5, 0, safetensors.F32, nil, nil},
		"large and below F16":            {public, large, 1e-7, 0, safetensors.F32, nil, nil},
		"updates below the error of F16": {UpdateFormat{ClipNorm: 0.01}, large, 0.25, 0, safetensors.F32, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			file, parameters := buildSineModel(t, test.valueCount, test.amplitude, test.metadata)
			test.format.ParameterCount = test.valueCount
			download := NewDownloadFormat(test.format, cohortSize, test.adam).EncodeDownload(file)
			content, _, err := splitFile(download)
			require.NoError(t, err)
			require.Equal(t, test.expectedType, content.tensors[0].dataType)
			model, err := ParseModel(DecodeDownload(download))
			require.NoError(t, err)
			require.Equal(t, file[:len(file)-float32Size*test.valueCount], model.header)
			require.True(t, slices.EqualFunc(parameters, model.Parameters, func(a, b float32) bool { return math.Abs(float64(a-b)) <= test.maxError }))
		})
	}
}

func TestStudyRefusesInvalidTransferMetadata(t *testing.T) {
	for key, expected := range map[string]string{TransferMetadataKey: `fedfence.transfer is "{}", expected "exact"`, stepsMetadataKey: "is reserved"} {
		file, _ := buildSineModel(t, 1, 1, map[string]string{key: "{}"})
		_, err := PrepareStudy(file, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestLargeTensorIsCompressedAsFarAsTheNoiseAllows(t *testing.T) {
	const weightDeviation = 0.04
	random, parameters := rand.New(rand.NewPCG(1, 2)), make([]float32, MinCompressedValueCount)
	for i := range parameters {
		parameters[i] = float32(weightDeviation * random.NormFloat64())
	}
	file, err := BuildModel([]Tensor{{"weight", []uint64{2, MinCompressedValueCount / 2}}}, parameters, nil)
	require.NoError(t, err)
	for _, test := range []struct{ noiseDeviation, maxError, bitsPerValue float64 }{{0.0025, 0.00125, 6.2}, {0.005, 0.0025, 5.2}, {1, weightDeviation / 8, 4.2}} {
		download := DownloadFormat{NoiseDeviation: test.noiseDeviation}.EncodeDownload(file)
		require.InDelta(t, test.bitsPerValue, 8*float64(len(download))/MinCompressedValueCount, 0.1)
		model, err := ParseModel(DecodeDownload(download))
		require.NoError(t, err)
		require.Equal(t, file[:len(file)-float32Size*len(parameters)], model.header)
		require.InDeltaSlice(t, parameters, model.Parameters, 1.02*test.maxError)

		require.Nil(t, DecodeDownload(bytes.Replace(download, []byte("[2,"), []byte("[3,"), 1)))
		download[len(download)/2]++
		require.Nil(t, DecodeDownload(download))
	}
}

func TestCompressedTensorsTogetherStayWithinTheModelSize(t *testing.T) {
	const valueCount = MaxModelSize/float32Size/2 + 1
	data := compressBytes(make([]byte, valueCount))
	content := modelFile{metadata: map[string]string{stepsMetadataKey: fmt.Sprintf(`{"a":{"step":1,"shape":[%d]},"b":{"step":1,"shape":[%[1]d]}}`, valueCount)}}
	for _, name := range []string{"a", "b"} {
		content.tensors = append(content.tensors, storedTensor{Tensor{name, []uint64{uint64(len(data))}}, safetensors.U8, data})
		require.Equal(t, name == "b", DecodeDownload(content.encodeFile()) == nil)
	}
}
