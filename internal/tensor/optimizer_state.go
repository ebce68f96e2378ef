package tensor

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// OptimizerStateTensor is the last tensor of a FedAdam study's models. Its shape
// is [momentCount, parameter count]. As part of the model file, the state is
// hashed, fenced, replicated, repaired and backed up with its version.
const OptimizerStateTensor = "fedfence.optimizer_state"

const momentCount = 2

// splitOptimizerState moves an OptimizerStateTensor out of Tensors and Parameters.
func (m *Model) splitOptimizerState() error {
	index := slices.IndexFunc(m.Tensors, func(tensor Tensor) bool { return tensor.Name == OptimizerStateTensor })
	if index < 0 {
		return nil
	}
	count := len(m.Parameters) - m.Tensors[index].CountValues()
	if index != len(m.Tensors)-1 || !slices.Equal(m.Tensors[index].Shape, []uint64{momentCount, uint64(count)}) {
		return fmt.Errorf("model tensor %q is reserved, and valid only as the last tensor with the shape [%d %d]: remove it", OptimizerStateTensor, momentCount, count)
	}
	m.Tensors, m.Parameters, m.optimizerState = m.Tensors[:index], m.Parameters[:count:count], m.Parameters[count:]
	return nil
}

// PrepareInitialModel validates a researcher's model and returns version 0 of a
// study. It drops any optimizer state in file, and for FedAdam appends a state of zeros.
func PrepareInitialModel(file []byte, config *fedfencev1.RoundConfig) (_ []byte, parameterCount int, err error) {
	model, err := ParseModel(file)
	if err != nil {
		return nil, 0, err
	}
	count, needsState := len(model.Parameters), config.GetFedAdam() != nil
	if !needsState && len(model.optimizerState) == 0 {
		return file, count, nil
	}
	var entries map[string]json.RawMessage
	if err := json.Unmarshal(model.header[headerLengthSize:], &entries); err != nil {
		return nil, 0, fmt.Errorf("model is not a valid safetensors file: %w", err)
	}
	delete(entries, OptimizerStateTensor)
	dataSize, stateSize := parameterSize*count, 0
	if needsState {
		stateSize = momentCount * dataSize
		entries[OptimizerStateTensor] = fmt.Appendf(nil, `{"dtype":"F32","shape":[%d,%d],"data_offsets":[%d,%d]}`, momentCount, count, dataSize, dataSize+stateSize)
	}
	header, err := json.Marshal(entries)
	if err != nil {
		return nil, 0, fmt.Errorf("encode model header: %w", err)
	}
	// Trailing spaces align the data section.
	header = append(header, bytes.Repeat([]byte{' '}, -len(header)&(headerLengthSize-1))...)
	if size := headerLengthSize + len(header) + dataSize + stateSize; size > MaxModelSize {
		return nil, 0, fmt.Errorf("model has %d bytes with the state of %s, above the limit of %d", size, FedAdamName, MaxModelSize)
	}
	file = slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, file[len(model.header):][:dataSize], make([]byte, stateSize))
	if _, err := ParseModel(file); err != nil {
		return nil, 0, err
	}
	return file, count, nil
}
