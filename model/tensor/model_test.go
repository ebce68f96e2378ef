package tensor

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/nlpodyssey/safetensors"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func encodeFile(header string, parameters ...float32) []byte {
	file := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	return appendFloat32s(file, parameters...)
}

func newStoredTensor[V any](name string, dataType safetensors.DType, values ...V) storedTensor {
	data, _ := binary.Append(nil, binary.LittleEndian, values)
	return storedTensor{Tensor{name, []uint64{uint64(len(values))}}, dataType, data}
}

func buildFile(kinds string, tensors ...storedTensor) []byte {
	content := modelFile{tensors: tensors}
	if kinds != "" {
		content.metadata = map[string]string{KindsMetadataKey: kinds}
	}
	return content.encodeFile()
}

func parseValidModel(t *testing.T, file []byte) *Model {
	model, err := ParseModel(file)
	require.NoError(t, err)
	return model
}

const (
	pairHeader     = `{"w":{"dtype":"F32","shape":[2],"data_offsets":[0,8]}}`
	unsortedHeader = `{"a":{"dtype":"F32","shape":[],"data_offsets":[8,12]}, "b":{"dtype":"F32","shape":[1,2],"data_offsets":[0,8]}} `
)

func TestBuildModelRoundTrip(t *testing.T) {
	tensors := []Tensor{{"weight", []uint64{1, 2}}, {"bias", []uint64{1}}}
	file, err := BuildModel(tensors, []float32{1, 2, 3}, map[string]string{"key": "value"})
	require.NoError(t, err)
	model, err := ParseModel(file)
	require.NoError(t, err)
	require.Equal(t, tensors, model.Tensors)
	require.Equal(t, []float32{1, 2, 3}, model.Parameters)
	require.Equal(t, map[string]string{"key": "value"}, model.Metadata)

	_, err = BuildModel([]Tensor{tensors[1], tensors[1]}, []float32{1, 2}, nil)
	require.ErrorContains(t, err, `tensor "bias"`)
	_, err = BuildModel(tensors, []float32{1, 2}, nil)
	require.ErrorContains(t, err, "exceeds the 2 parameters")
	_, err = BuildModel(tensors, []float32{1, 2, 3, 4}, nil)
	require.ErrorContains(t, err, "belong to no tensor")
}

func TestApplyAddsMeanInFileOrderAndKeepsHeader(t *testing.T) {
	model, err := ParseModel(encodeFile(unsortedHeader, 1, 2, 3))
	require.NoError(t, err)
	require.Equal(t, "b", model.Tensors[0].Name)
	next, err := applyFedAvg(model, Sum{4 * MaxQuantized, -MaxQuantized, 0}, 4, 2)
	require.NoError(t, err)
	require.Equal(t, encodeFile(unsortedHeader, 3, 1.5, 3), next)
	require.Equal(t, []float32{1, 2, 3}, model.Parameters)
}

func TestApplyRejectsInvalidInput(t *testing.T) {
	model, err := ParseModel(encodeFile(pairHeader, 0, math.MaxFloat32))
	require.NoError(t, err)
	_, err = applyFedAvg(model, Sum{0, MaxQuantized}, 1, math.MaxFloat32)
	require.ErrorContains(t, err, `not finite in tensor "w" at index 1`)
	_, err = applyFedAvg(model, Sum{0}, 1, 1)
	require.ErrorContains(t, err, "expected 2")
	_, err = applyFedAvg(model, Sum{0, 0}, 0, 1)
	require.ErrorContains(t, err, "total weight is 0")
}

var invalidFiles = []struct {
	message string
	file    []byte
}{
	{"not a valid safetensors", nil},
	{"header length", []byte("not a model file")},
	{"not a valid safetensors", encodeFile(pairHeader, 1)},
	{"not a valid safetensors", encodeFile(pairHeader, 1, 2, 3)},
	{"no parameters", encodeFile(`{}`)},
	{"range of float32", buildFile("", newStoredTensor("w", safetensors.F64, 1e39))},
	{`names "v", which is not a tensor`, buildFile(`{"v":"counter"}`, newStoredTensor("w", safetensors.F64, 1.0))},
	{`expected one of ["counter" "constant"]`, buildFile(`{"w":"weight"}`, newStoredTensor[int32]("w", safetensors.I32, 1))},
	{"not a JSON object", buildFile(`[]`, newStoredTensor("w", safetensors.F64, 1.0))},
	{`NaN in tensor "w" at index 1`, encodeFile(pairHeader, 1, float32(math.NaN()))},
	{`-Inf in tensor "a" at index 0`, encodeFile(unsortedHeader, 1, 2, float32(math.Inf(-1)))},
}

func TestParseModelRejectsInvalidFiles(t *testing.T) {
	for _, test := range invalidFiles {
		_, err := ParseModel(test.file)
		require.ErrorContains(t, err, test.message)
	}
	_, err := ParseModel(make([]byte, MaxModelSize+1))
	require.ErrorContains(t, err, "above the limit")
}

func FuzzParseModel(f *testing.F) {
	f.Add(encodeFile(unsortedHeader, 1, 2, 3))
	f.Add(mixedFile)
	for _, test := range invalidFiles {
		f.Add(test.file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		model, err := ParseModel(file)
		if err != nil {
			return
		}
		valueCount := 0
		for _, tensor := range model.Tensors {
			valueCount += tensor.CountValues()
		}
		require.Len(t, model.Parameters, valueCount)
		initial, err := PrepareStudy(file, adamConfig)
		require.NoError(t, err)
		prepared := parseValidModel(t, initial.File)
		next, err := prepared.ComputeNextVersion(NewUpdateFormat(initial.Config, valueCount, 0).NewSum(), 1, initial.Config)
		require.NoError(t, err)
		require.Equal(t, model.Tensors, parseValidModel(t, next).Tensors)
		require.Equal(t, model.Parameters, parseValidModel(t, next).Parameters)
	})
}

func applyFedAvg(model *Model, sum Sum, totalWeight uint64, clipNorm float64) ([]byte, error) {
	return model.ComputeNextVersion(sum, totalWeight, &fedfencev1.RoundConfig{ClipNorm: clipNorm})
}
