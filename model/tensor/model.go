// Package tensor holds the arithmetic of a round: safetensors models, the
// quantization of updates to int16, and their exact integer sums.
//
// The parameter vector of a model has the values of all tensors in the order of
// the file's data section, without a final OptimizerStateTensor. The package knows only
// each tensor's data type and kind, so the servers work with any architecture.
package tensor

import (
	"errors"
	"fmt"

	"github.com/nlpodyssey/safetensors"
)

// maxValueCount bounds the coordinates of a model, and the int16 values of an update.
const maxValueCount = MaxModelSize / float32Size

const constantsAdvice = `declare the tensors that training does not change as "constant" in the metadata ` + KindsMetadataKey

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
	// Parameters holds the values of all Tensors, concatenated and rounded to float32.
	// No method reads it, so a trainer may modify it.
	Parameters []float32
	Metadata   map[string]string

	segments []segment
	// coordinateCount is the study's parameter count. It is below len(Parameters) only with narrow constants.
	coordinateCount int
	// optimizerState is empty, or the first moments of FedAdam followed by the second moments.
	optimizerState []float32
	// header is every byte before the data section. All versions of a study share it.
	header   []byte
	fileSize int
}

// segment is the part [start, end) of an update's coordinates that one tensor holds.
type segment struct {
	storedTensor
	kind       kind
	start, end int
}

// ParseModel parses a safetensors file whose values are finite in float32. The result aliases file.
func ParseModel(file []byte) (*Model, error) { return parseModel(file, true) }

// ParseLayout is ParseModel for servers. It omits Parameters, which can take 4 times the memory of file.
func ParseLayout(file []byte) (*Model, error) { return parseModel(file, false) }

func parseModel(file []byte, includesParameters bool) (*Model, error) {
	content, header, err := splitFile(file)
	if err != nil {
		return nil, err
	}
	state, err := content.cutOptimizerState()
	if err != nil {
		return nil, err
	}
	if _, err := content.parseKinds(); err != nil {
		return nil, err
	}
	segments, count := content.listSegments()
	if err := checkCoordinateCount(count); err != nil {
		return nil, err
	}
	model := &Model{Metadata: content.metadata, segments: segments, coordinateCount: count, header: header, fileSize: len(file)}
	if includesParameters {
		model.Parameters = make([]float32, 0, content.countValues())
	}
	for _, tensor := range content.tensors {
		if model.Parameters, err = tensor.appendValues(model.Parameters); err != nil {
			return nil, err
		}
		model.Tensors = append(model.Tensors, tensor.Tensor)
	}
	if state != nil {
		if model.optimizerState, err = state.appendValues(make([]float32, 0, momentCount*count)); err != nil {
			return nil, err
		}
	}
	return model, nil
}

func checkCoordinateCount(count int) error {
	if count == 0 {
		return errors.New("model has no parameters")
	} else if count > maxValueCount {
		return fmt.Errorf("model has %d parameters, above the limit of %d: %s", count, maxValueCount, constantsAdvice)
	}
	return nil
}

func (f modelFile) countValues() (count int) {
	for _, tensor := range f.tensors {
		count += tensor.CountValues()
	}
	return count
}

// appendValues only validates the tensor if values is nil.
func (t *storedTensor) appendValues(values []float32) ([]float32, error) {
	for i := range t.CountValues() {
		value := t.readValue(i)
		if !isFinite(float32(value)) {
			return nil, fmt.Errorf("model has the value %v in tensor %q at index %d, expected a finite value within the range of float32", value, t.Name, i)
		}
		if values != nil {
			values = append(values, float32(value))
		}
	}
	return values, nil
}

// CountTrainedValues returns the number of parameters that an update can change.
func (m *Model) CountTrainedValues() int {
	return m.countValues(func(k kind) bool { return k != kindConstant })
}

func (m *Model) countValues(isCounted func(kind) bool) (count int) {
	for _, s := range m.segments {
		if isCounted(s.kind) {
			count += s.end - s.start
		}
	}
	return count
}

// BuildModel returns a safetensors file of F32 tensors in the given order, which ParseModel accepts.
func BuildModel(tensors []Tensor, parameters []float32, metadata map[string]string) ([]byte, error) {
	content, data := modelFile{metadata: metadata}, appendFloat32s(nil, parameters...)
	for _, tensor := range tensors {
		size := float32Size * tensor.CountValues()
		if size < 0 || size > len(data) {
			return nil, fmt.Errorf("tensor %q of shape %v exceeds the %d parameters", tensor.Name, tensor.Shape, len(parameters))
		}
		content.tensors, data = append(content.tensors, storedTensor{tensor, safetensors.F32, data[:size]}), data[size:]
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%d of %d parameters belong to no tensor", len(data)/float32Size, len(parameters))
	}
	file := content.encodeFile()
	if _, err := ParseModel(file); err != nil {
		return nil, err
	}
	return file, nil
}
