package graph

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

// idleRunners holds finished runners. One serves the same passes of its program again, or else passes on its buffer.
var idleRunners sync.Pool

// runner has the memory for passes of up to maxRowCount rows.
type runner struct {
	program     *Program
	maxRowCount int
	isTraining  bool
	// random is nil if dropout is off.
	random *rand.Rand

	// rowCount is that of the current pass.
	rowCount int
	calls    []call
	// gradient has one value per parameter. unusedGradients receives those of the loss if no tensor is trained.
	input, scratch, gradient, unusedGradients []float32
	multiplier                                matrix.Multiplier

	buffer []float32
	// outputs, outputGradients and states have the memory of each step for maxRowCount rows.
	outputs, outputGradients, states [][]float32
}

func (p *Program) newRunner(parameters []float32, batchSize int, isTraining bool) (*runner, error) {
	if len(parameters) != p.ParameterCount {
		return nil, fmt.Errorf("parameters has %d values, expected %d", len(parameters), p.ParameterCount)
	}
	maxRowCount := p.choosePassRowCount(batchSize, isTraining)
	idle, _ := idleRunners.Get().(*runner)
	if idle != nil && idle.program == p && idle.maxRowCount == maxRowCount && idle.isTraining == isTraining {
		idle.random = nil
		idle.bindParameters(parameters)
		return idle, nil
	}
	r := &runner{program: p, maxRowCount: maxRowCount, isTraining: isTraining}
	valueCount := p.countRunnerValues(r.maxRowCount, isTraining)
	if float32Bytes*valueCount > MaxMemoryBytes {
		return nil, fmt.Errorf("graph needs %d bytes for %d rows, above the limit of %d", float32Bytes*valueCount, r.maxRowCount, MaxMemoryBytes)
	}
	if idle != nil && int64(len(idle.buffer)) >= valueCount {
		r.buffer = idle.buffer
	} else {
		r.buffer = make([]float32, valueCount)
	}
	free := r.buffer
	allocateValues := func(count int) (values []float32) {
		values, free = free[:count:count], free[count:]
		return values
	}
	r.multiplier.Buffer, r.scratch = allocateValues(matrix.BufferSize), allocateValues(p.scratchSize)
	r.input, r.unusedGradients = allocateValues(r.maxRowCount*p.InputSize), allocateValues(r.maxRowCount*p.OutputSize)
	if isTraining {
		r.gradient = allocateValues(p.ParameterCount)
	}
	r.buildCalls(allocateValues)
	r.bindParameters(parameters)
	return r, nil
}

func (r *runner) buildCalls(allocateValues func(count int) []float32) {
	steps := r.program.Steps
	r.calls, r.states = make([]call, len(steps)), make([][]float32, len(steps))
	r.outputs, r.outputGradients = make([][]float32, len(steps)+1), make([][]float32, len(steps)+1)
	r.outputs[0] = r.input
	for i := range steps {
		step, c := &steps[i], &r.calls[i]
		if step.operation.forward == nil {
			r.outputs[i+1], r.outputGradients[i+1] = r.outputs[step.inputIndexes[0]], r.outputGradients[step.inputIndexes[0]]
			continue
		}
		size := r.maxRowCount * step.operation.shape.countValues()
		r.outputs[i+1], r.states[i] = allocateValues(size), allocateValues(r.maxRowCount*step.operation.stateSize)
		if r.isTraining && step.needsGradient {
			r.outputGradients[i+1] = allocateValues(size)
		}
		c.runner, c.inputs, c.inputGradients = r, make([][]float32, len(step.inputIndexes)), make([][]float32, len(step.inputIndexes))
	}
}

func (r *runner) bindParameters(parameters []float32) {
	for i := range r.calls {
		c := &r.calls[i]
		for j, index := range r.program.Steps[i].tensorIndexes {
			if index < 0 {
				continue
			}
			t := &r.program.Tensors[index]
			if c.tensors[j] = parameters[t.Start:t.End]; r.isTraining && t.Kind == KindWeight {
				c.tensorGradients[j] = r.gradient[t.Start:t.End]
			}
		}
	}
}

func (r *runner) releaseMemory() { idleRunners.Put(r) }

// sliceRows returns the part of values that holds the current rows, or nil for nil.
func (r *runner) sliceRows(values []float32) []float32 {
	return values[:len(values)/r.maxRowCount*r.rowCount]
}

// runForward reads rowCount rows of r.input. The result is valid until the next call.
func (r *runner) runForward(rowCount int) []float32 {
	r.rowCount = rowCount
	for i := range r.calls {
		step, c := &r.program.Steps[i], &r.calls[i]
		if step.operation.forward == nil {
			continue
		}
		for j, index := range step.inputIndexes {
			c.inputs[j], c.inputGradients[j] = r.sliceRows(r.outputs[index]), r.sliceRows(r.outputGradients[index])
		}
		c.output, c.outputGradient, c.state = r.sliceRows(r.outputs[i+1]), r.sliceRows(r.outputGradients[i+1]), r.sliceRows(r.states[i])
		clear(c.outputGradient)
		step.operation.forward(c)
	}
	return r.sliceRows(r.outputs[len(r.calls)])
}

// runBackward adds to r.gradient, once the caller has set the gradient of the last output.
func (r *runner) runBackward() {
	for i := range slices.Backward(r.calls) {
		if c := &r.calls[i]; c.outputGradient != nil {
			r.program.Steps[i].operation.backward(c)
		}
	}
}

// ComputeOutputs returns OutputSize values for each row of inputs, without dropout and with the running statistics.
// A row's outputs depend on no other row.
func (p *Program) ComputeOutputs(ctx context.Context, parameters, inputs []float32) ([]float32, error) {
	rowCount := len(inputs) / p.InputSize
	if len(inputs)%p.InputSize != 0 {
		return nil, fmt.Errorf("inputs has %d values, expected a multiple of %d", len(inputs), p.InputSize)
	}
	r, err := p.newRunner(parameters, max(rowCount, 1), false)
	if err != nil {
		return nil, err
	}
	defer r.releaseMemory()
	outputs := make([]float32, 0, rowCount*p.OutputSize)
	for rows := range slices.Chunk(inputs, len(r.input)) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		outputs = append(outputs, r.runForward(copy(r.input, rows)/p.InputSize)...)
	}
	return outputs, nil
}
