package graph

import (
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

// binaryFunction returns a value and its derivatives.
type binaryFunction func(a, b float32) (y, byA, byB float32)

func computeSum(a, b float32) (y, byA, byB float32)        { return a + b, 1, 1 }
func computeDifference(a, b float32) (y, byA, byB float32) { return a - b, 1, -1 }
func computeProduct(a, b float32) (y, byA, byB float32)    { return a * b, b, a }
func computeQuotient(a, b float32) (y, byA, byB float32)   { return a / b, 1 / b, -a / b / b }

// broadcast repeats each input along its axes of size 1.
type broadcast struct {
	channelCount, length int
	// strides has, for each input, the distances between its rows, its channels and its values.
	strides [2][3]int
}

// forEachValue passes the index of each output, and those of its inputs.
func (b *broadcast) forEachValue(rowCount int, handle func(index, first, second int)) {
	index := 0
	for row := range rowCount {
		for channel := range b.channelCount {
			first, second := row*b.strides[0][0]+channel*b.strides[0][1], row*b.strides[1][0]+channel*b.strides[1][1]
			for range b.length {
				handle(index, first, second)
				index, first, second = index+1, first+b.strides[0][2], second+b.strides[1][2]
			}
		}
	}
}

func newArithmeticBuilder(compute binaryFunction) func(*Layer, []shape) (operation, error) {
	return func(_ *Layer, inputs []shape) (operation, error) {
		output := slices.Clone(inputs[0])
		for axis, size := range inputs[1] {
			if len(inputs[1]) != len(output) || size != output[axis] && min(size, output[axis]) != 1 {
				return operation{}, fmt.Errorf("inputs have the shapes %v and %v, expected equal sizes on each axis, or a size of 1", inputs[0], inputs[1])
			}
			output[axis] = max(output[axis], size)
		}
		b := &broadcast{channelCount: output[:len(output)-1].countValues(), length: output.getLastSize()}
		for i, input := range inputs {
			length := input.getLastSize()
			b.strides[i] = [3]int{input.countValues(), length * convertBool(input.countValues() > length), convertBool(length > 1)}
		}
		return operation{
			shape: output,
			forward: func(c *call) {
				b.forEachValue(c.rowCount, func(index, first, second int) {
					c.output[index], _, _ = compute(c.inputs[0][first], c.inputs[1][second])
				})
			},
			backward: func(c *call) {
				b.forEachValue(c.rowCount, func(index, first, second int) {
					_, byFirst, bySecond := compute(c.inputs[0][first], c.inputs[1][second])
					if gradient := c.inputGradients[0]; gradient != nil {
						gradient[first] += byFirst * c.outputGradient[index]
					}
					if gradient := c.inputGradients[1]; gradient != nil {
						gradient[second] += bySecond * c.outputGradient[index]
					}
				})
			},
		}, nil
	}
}

// buildAdd uses vector instructions for a residual sum.
func buildAdd(layer *Layer, inputs []shape) (operation, error) {
	if !slices.Equal(inputs[0], inputs[1]) {
		return newArithmeticBuilder(computeSum)(layer, inputs)
	}
	return operation{
		shape: inputs[0],
		forward: func(c *call) {
			copy(c.output, c.inputs[0])
			matrix.AddScaled(c.output, 1, c.inputs[1])
		},
		backward: func(c *call) {
			for _, gradient := range c.inputGradients {
				matrix.AddScaled(gradient, 1, c.outputGradient)
			}
		},
	}, nil
}
