package tensor

import (
	"fmt"
	"slices"

	"github.com/nlpodyssey/safetensors"
)

// OptimizerStateTensor is the last tensor of a FedAdam study's models. Its shape
// is [momentCount, parameter count]. As part of the model file, the state is
// hashed, fenced, replicated, repaired and backed up with its version.
const OptimizerStateTensor = "fedfence.optimizer_state"

const momentCount = 2

// cutOptimizerState removes and returns the OptimizerStateTensor, or returns nil if f has none.
func (f *modelFile) cutOptimizerState() (state *storedTensor, err error) {
	index := slices.IndexFunc(f.tensors, func(tensor storedTensor) bool { return tensor.Name == OptimizerStateTensor })
	if index < 0 {
		return nil, nil
	}
	state = &f.tensors[index]
	_, count := modelFile{slices.Concat(f.tensors[:index], f.tensors[index+1:]), f.metadata}.listSegments()
	if index != len(f.tensors)-1 || state.dataType != safetensors.F32 || !slices.Equal(state.Shape, []uint64{momentCount, uint64(count)}) {
		return nil, fmt.Errorf("model tensor %q is reserved, and valid only as the last tensor, of type F32 and shape [%d %d]: remove it", OptimizerStateTensor, momentCount, count)
	}
	f.tensors = f.tensors[:index:index]
	return state, nil
}

func (f *modelFile) appendZeroOptimizerState() {
	_, count := f.listSegments()
	state := Tensor{OptimizerStateTensor, []uint64{momentCount, uint64(count)}}
	f.tensors = append(f.tensors, storedTensor{state, safetensors.F32, make([]byte, float32Size*momentCount*count)})
}

// RemoveOptimizerState returns a version's file without its OptimizerStateTensor,
// which only coordinators need. It returns any other file as it is.
func RemoveOptimizerState(file []byte) []byte {
	content, _, err := splitFile(file)
	if err != nil {
		return file
	}
	if state, _ := content.cutOptimizerState(); state == nil {
		return file
	}
	return content.encodeFile()
}
