// Package tensor holds the arithmetic of a round: safetensors models, the
// quantization of updates to int16, and their exact integer sums.
//
// The parameter vector of a model is the data section of its file, without a
// final OptimizerStateTensor. The package attaches no meaning to other tensors,
// so the servers work with any architecture.
package tensor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/nlpodyssey/safetensors"
)

const (
	// MaxModelSize bounds a model file, in bytes.
	MaxModelSize = 64 << 20
	// maxHeaderSize bounds the JSON header, in bytes. Decoding it takes many times its size in memory.
	maxHeaderSize = 4 << 20

	headerLengthSize = 8
	parameterSize    = 4
)

// Tensor names a run of consecutive parameters.
type Tensor struct {
	Name  string
	Shape []uint64
}

// CountValues returns the number of parameters in the tensor.
func (t Tensor) CountValues() int {
	count := 1
	for _, size := range t.Shape {
		count *= int(size)
	}
	return count
}

// Model is a parsed safetensors file. Callers must not modify it, which makes
// it safe for concurrent use.
type Model struct {
	// Tensors are in file order.
	Tensors []Tensor
	// Parameters holds the values of all Tensors, concatenated.
	Parameters []float32
	Metadata   map[string]string

	// optimizerState is empty, or the first moments of FedAdam followed by the second moments.
	optimizerState []float32
	// header is every byte before the data section. All versions of a study share it.
	header []byte
}

// ParseModel parses a safetensors file of finite F32 tensors. The result does not alias file.
func ParseModel(file []byte) (*Model, error) {
	if len(file) > MaxModelSize {
		return nil, fmt.Errorf("model has %d bytes, above the limit of %d", len(file), MaxModelSize)
	}
	if len(file) >= headerLengthSize {
		if size := binary.LittleEndian.Uint64(file); size > maxHeaderSize {
			return nil, fmt.Errorf("model is not a valid safetensors file: header length %d is above the limit of %d bytes", size, maxHeaderSize)
		}
	}
	headerSize, metadata, err := safetensors.ReadMetadata(file)
	if err != nil {
		return nil, fmt.Errorf("model is not a valid safetensors file: %w", err)
	}
	header, data := file[:headerLengthSize+headerSize], file[headerLengthSize+headerSize:]
	tensors, err := listTensors(metadata)
	if err != nil {
		return nil, err
	}
	if len(data) == 0 {
		return nil, errors.New("model has no parameters")
	}
	model := &Model{
		Tensors:    tensors,
		Parameters: make([]float32, len(data)/parameterSize),
		Metadata:   metadata.Metadata(),
		header:     bytes.Clone(header),
	}
	for i := range model.Parameters {
		value := math.Float32frombits(binary.LittleEndian.Uint32(data[parameterSize*i:]))
		if !isFinite(value) {
			return nil, fmt.Errorf("model has the non-finite value %v in %s", value, model.describeParameter(i))
		}
		model.Parameters[i] = value
	}
	if err := model.splitOptimizerState(); err != nil {
		return nil, err
	}
	return model, nil
}

// listTensors returns the tensors in file order.
func listTensors(metadata safetensors.Metadata) ([]Tensor, error) {
	infos := metadata.Tensors()
	tensors := make([]Tensor, 0, len(infos))
	for _, name := range slices.Sorted(maps.Keys(infos)) {
		info := infos[name]
		if info.DType != safetensors.F32 {
			return nil, fmt.Errorf("model tensor %q has dtype %s, expected F32", name, info.DType)
		}
		tensors = append(tensors, Tensor{Name: name, Shape: info.Shape})
	}
	slices.SortStableFunc(tensors, func(a, b Tensor) int {
		return slices.Compare(infos[a.Name].DataOffsets[:], infos[b.Name].DataOffsets[:])
	})
	return tensors, nil
}

// BuildModel returns a safetensors file that ParseModel accepts. The tensors
// must be sorted by name, which is the order that the file stores them in.
func BuildModel(tensors []Tensor, parameters []float32, metadata map[string]string) ([]byte, error) {
	data := make([]byte, 0, parameterSize*len(parameters))
	for _, value := range parameters {
		data = appendParameter(data, value)
	}
	views := make(map[string]safetensors.TensorView, len(tensors))
	for i, tensor := range tensors {
		if i > 0 && tensors[i-1].Name >= tensor.Name {
			return nil, fmt.Errorf("tensor %q follows %q, expected unique names in ascending order", tensor.Name, tensors[i-1].Name)
		}
		size := parameterSize * tensor.CountValues()
		if size < 0 || size > len(data) {
			return nil, fmt.Errorf("tensor %q of shape %v exceeds the %d parameters", tensor.Name, tensor.Shape, len(parameters))
		}
		view, err := safetensors.NewTensorView(safetensors.F32, tensor.Shape, data[:size])
		if err != nil {
			return nil, fmt.Errorf("tensor %q: %w", tensor.Name, err)
		}
		views[tensor.Name], data = view, data[size:]
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%d of %d parameters belong to no tensor", len(data)/parameterSize, len(parameters))
	}
	file, err := safetensors.Serialize(views, metadata)
	if err != nil {
		return nil, fmt.Errorf("serialize model: %w", err)
	}
	if _, err := ParseModel(file); err != nil {
		return nil, err
	}
	return file, nil
}

func (m *Model) describeParameter(index int) string {
	for _, tensor := range m.Tensors {
		if index < tensor.CountValues() {
			return fmt.Sprintf("tensor %q at index %d", tensor.Name, index)
		}
		index -= tensor.CountValues()
	}
	panic("tensor: parameter index is beyond the last tensor")
}

func appendParameter(out []byte, value float32) []byte {
	return binary.LittleEndian.AppendUint32(out, math.Float32bits(value))
}

func isFinite(value float32) bool {
	const exponentMask = 0xff << 23
	return math.Float32bits(value)&exponentMask != exponentMask
}
