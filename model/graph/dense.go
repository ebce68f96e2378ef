package graph

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

// defineLinearTensors takes the shape of the weight, whose first axis is that of the outputs.
func defineLinearTensors(weightShape ...int) [tensorsPerLayer]tensorDefinition {
	bound := 1 / math.Sqrt(float64(multiplySizes(weightShape[1:]...)))
	drawValue := func(random *rand.Rand) float32 { return float32(bound * (float64(2*random.Float64()) - 1)) }
	return [...]tensorDefinition{biasIndex: {weightShape[:1], drawValue}, weightIndex: {weightShape, drawValue}}
}

func buildDense(layer *Layer, inputs []shape) (operation, error) {
	inputSize, outputSize := inputs[0].getLastSize(), layer.Size
	return operation{
		shape: inputs[0].replaceSize(len(inputs[0])-1, outputSize), tensors: defineLinearTensors(outputSize, inputSize), productCount: inputSize,
		forward: func(c *call) {
			clear(c.output)
			for start := 0; start < len(c.output); start += outputSize {
				copy(c.output[start:], c.tensors[biasIndex])
			}
			c.multiplier.AddProduct(matrix.New(c.output, outputSize), matrix.New(c.inputs[0], inputSize), matrix.New(c.tensors[weightIndex], inputSize).Transpose())
		},
		backward: func(c *call) {
			outputGradient := matrix.New(c.outputGradient, outputSize)
			if gradient := c.inputGradients[0]; gradient != nil {
				c.multiplier.AddProduct(matrix.New(gradient, inputSize), outputGradient, matrix.New(c.tensors[weightIndex], inputSize))
			}
			if gradient := c.tensorGradients[weightIndex]; gradient != nil {
				c.multiplier.AddProduct(matrix.New(gradient, inputSize), outputGradient.Transpose(), matrix.New(c.inputs[0], inputSize))
			}
			addRows(c.tensorGradients[biasIndex], c.outputGradient)
		},
	}, requirePositive("size", outputSize)
}

// addRows adds each row of values to total, unless that is nil.
func addRows(total, values []float32) {
	for start := 0; total != nil && start < len(values); start += len(total) {
		matrix.AddScaled(total, 1, values[start:][:len(total)])
	}
}

// buildEmbedding maps a value that is no index to zeros, so that no record can make a pass fail.
func buildEmbedding(layer *Layer, inputs []shape) (operation, error) {
	if len(inputs[0]) != 1 {
		return operation{}, fmt.Errorf("input has the shape %v, expected one axis of indexes", inputs[0])
	}
	count, size := layer.Count, layer.Size
	drawValue := func(random *rand.Rand) float32 { return float32(random.NormFloat64()) }
	return operation{
		shape: shape{inputs[0][0], size}, tensors: [...]tensorDefinition{weightIndex: {[]int{count, size}, drawValue}},
		forward: func(c *call) {
			clear(c.output)
			for i, index := range c.inputs[0] {
				if isIndexBelow(index, count) {
					copy(getRow(c.output, i, size), getRow(c.tensors[weightIndex], int(index), size))
				}
			}
		},
		backward: func(c *call) {
			for i, index := range c.inputs[0] {
				if gradient := c.tensorGradients[weightIndex]; gradient != nil && isIndexBelow(index, count) {
					matrix.AddScaled(getRow(gradient, int(index), size), 1, getRow(c.outputGradient, i, size))
				}
			}
		},
	}, cmp.Or(requirePositive("count", count), requirePositive("size", size))
}

// buildParameter gives every row the values of one tensor. Its shape may be [1, channels, length], as that of a positional embedding in PyTorch.
func buildParameter(layer *Layer, _ []shape) (operation, error) {
	output := layer.Shape
	if len(output) == 3 && output[0] == 1 {
		output = output[1:]
	}
	return operation{
		shape: output, tensors: [...]tensorDefinition{weightIndex: {shape: layer.Shape}},
		forward: func(c *call) {
			for rest := c.output; len(rest) > 0; {
				rest = rest[copy(rest, c.tensors[weightIndex]):]
			}
		},
		backward: func(c *call) { addRows(c.tensorGradients[weightIndex], c.outputGradient) },
	}, validateShape(output)
}
