package graph

import "github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"

const (
	// MaxMemoryBytes bounds the memory of any call.
	MaxMemoryBytes = 1 << 30
	// A pass has at most maxPassRowCount rows, and fewer if their values or operations would exceed the other two limits.
	maxPassRowCount, maxPassValueCount, maxPassOperationCount = 256, 1 << 21, 1 << 30
	// These cover a runner with the rounding of its allocations, the slices of a call, and those of each of its inputs.
	runnerBytes, stepBytes, inputBytes = 16 << 10, 1024, 64
	float32Bytes                       = 4
)

// Cost bounds what TrainParameters and ComputeOutputs need, for any rows.
type Cost struct {
	// MemoryBytes includes the parameters, but not the examples, their order and their outputs.
	MemoryBytes uint64
	// OperationCount is the number of multiplications and other steps on single values, for one row in one epoch.
	OperationCount uint64
}

// countRowValues returns the float32 values that one row needs in a pass.
func (p *Program) countRowValues(isTraining bool) int64 {
	count := int64(p.InputSize) + int64(p.OutputSize)
	for i := range p.Steps {
		if step := &p.Steps[i]; step.operation.forward != nil {
			size := int64(step.operation.shape.countValues())
			if count += size + int64(step.operation.stateSize); isTraining && step.needsGradient {
				count += size
			}
		}
	}
	return count
}

// choosePassRowCount returns the number of rows that go through the layers together.
func (p *Program) choosePassRowCount(batchSize int, isTraining bool) int {
	if isTraining && p.needsWholeBatch {
		return batchSize
	}
	return min(batchSize, maxPassRowCount, int(max(1, min(maxPassValueCount/p.countRowValues(true), int64(maxPassOperationCount/p.countOperations())))))
}

func (p *Program) countRunnerValues(rowCount int, isTraining bool) int64 {
	count := int64(rowCount)*p.countRowValues(isTraining) + int64(p.scratchSize) + matrix.BufferSize
	if isTraining {
		count += int64(p.ParameterCount)
	}
	return count
}

// countOperations includes the update of every parameter, which a step on a single row needs.
func (p *Program) countOperations() uint64 {
	total := uint64(p.ParameterCount + p.InputSize + p.OutputSize)
	for i := range p.Steps {
		step := &p.Steps[i]
		count := uint64(step.operation.shape.countValues()) * uint64(max(1, step.operation.productCount))
		if step.needsGradient {
			count *= 3 // The gradients of the input and of the tensors each repeat the work.
		}
		total += count + uint64(step.operation.scratchSize+step.operation.stateSize+len(step.inputIndexes))
	}
	return total
}

// EstimateCost takes a batchSize of 1 to MaxSize.
func (p *Program) EstimateCost(batchSize int) Cost {
	valueCount := max(p.countRunnerValues(p.choosePassRowCount(batchSize, true), true), p.countRunnerValues(p.choosePassRowCount(MaxSize, false), false))
	byteCount := float32Bytes*(valueCount+int64(p.ParameterCount)) + runnerBytes
	for i := range p.Steps {
		byteCount += int64(stepBytes + inputBytes*len(p.Steps[i].inputIndexes))
	}
	return Cost{MemoryBytes: uint64(byteCount), OperationCount: p.countOperations()}
}
