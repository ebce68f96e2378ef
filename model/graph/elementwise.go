package graph

import (
	"cmp"
	"fmt"
	"math"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

// functionCost counts a call of an exponential or a similar function as this many operations.
const functionCost = 16

// newScaledOperation takes a forward that saves each value's derivative in the state.
func newScaledOperation(input shape, productCount int, forward func(*call)) operation {
	return operation{
		shape: input, stateSize: input.countValues(), productCount: productCount, forward: forward,
		backward: func(c *call) { matrix.AddProducts(c.inputGradients[0], c.outputGradient, c.state) },
	}
}

// function returns a value and its derivative.
type function func(x float32) (y, derivative float32)

func newFunctionOperation(input shape, compute function) operation {
	return newScaledOperation(input, functionCost, func(c *call) {
		for i, x := range c.inputs[0] {
			c.output[i], c.state[i] = compute(x)
		}
	})
}

func newFunctionBuilder(compute function) func(*Layer, []shape) (operation, error) {
	return func(_ *Layer, inputs []shape) (operation, error) {
		return newFunctionOperation(inputs[0], compute), nil
	}
}

func computeExp(x float32) (y, derivative float32) {
	y = float32(math.Exp(float64(x)))
	return y, y
}

func computeLog(x float32) (y, derivative float32) { return float32(math.Log(float64(x))), 1 / x }

func computeAbs(x float32) (y, derivative float32) {
	return max(x, -x), float32(convertBool(x > 0) - convertBool(x < 0))
}

func computeSigmoid(x float32) (y, derivative float32) {
	value := 1 / (1 + math.Exp(-float64(x)))
	return float32(value), float32(value * (1 - value))
}

func computeTanh(x float32) (y, derivative float32) {
	value := math.Tanh(float64(x))
	return float32(value), float32(1 - value*value)
}

func computeSiLU(x float32) (y, derivative float32) {
	sigmoid, slope := computeSigmoid(x)
	return x * sigmoid, sigmoid + x*slope
}

func computeGELU(x float32) (y, derivative float32) {
	value := float64(x)
	probability := (1 + math.Erf(value/math.Sqrt2)) / 2
	return float32(value * probability), float32(probability + value*math.Exp(-value*value/2)/(math.Sqrt2*math.SqrtPi))
}

func computeSoftplus(x float32) (y, derivative float32) {
	derivative, _ = computeSigmoid(x)
	return max(x, 0) + float32(math.Log1p(math.Exp(-math.Abs(float64(x))))), derivative
}

func buildReLU(_ *Layer, inputs []shape) (operation, error) {
	return newScaledOperation(inputs[0], 1, func(c *call) { matrix.Rectify(c.output, c.state, c.inputs[0], 0) }), nil
}

func buildLeakyReLU(layer *Layer, inputs []shape) (operation, error) {
	slope := *cmp.Or(layer.Factor, new(float32(0.01)))
	return newScaledOperation(inputs[0], 1, func(c *call) { matrix.Rectify(c.output, c.state, c.inputs[0], slope) }), nil
}

func buildELU(layer *Layer, inputs []shape) (operation, error) {
	factor := *cmp.Or(layer.Factor, new(float32(1)))
	return newFunctionOperation(inputs[0], func(x float32) (y, derivative float32) {
		if x > 0 {
			return x, 1
		}
		y = factor * float32(math.Expm1(float64(x)))
		return y, y + factor
	}), nil
}

func buildAffine(layer *Layer, inputs []shape) (operation, error) {
	factor, offset := *cmp.Or(layer.Factor, new(float32(1))), layer.Offset
	return operation{
		shape:    inputs[0],
		forward:  func(c *call) { matrix.SetAffine(c.output, c.inputs[0], 0, factor, offset) },
		backward: func(c *call) { matrix.AddScaled(c.inputGradients[0], factor, c.outputGradient) },
	}, nil
}

// buildClamp keeps NaN, which marks a missing value.
func buildClamp(layer *Layer, inputs []shape) (operation, error) {
	low, high := *cmp.Or(layer.Min, new(float32(math.Inf(-1)))), *cmp.Or(layer.Max, new(float32(math.Inf(1))))
	if low > high {
		return operation{}, fmt.Errorf("min is %v, above max, which is %v", low, high)
	}
	return newFunctionOperation(inputs[0], func(x float32) (y, derivative float32) {
		y = min(max(x, low), high)
		return y, float32(convertBool(y == x))
	}), nil
}

// buildStandardize maps NaN to 0, so that a missing value becomes the mean.
func buildStandardize(layer *Layer, inputs []shape) (operation, error) {
	size, means, scales, categoryNumbers := inputs[0].countValues(), layer.Means, layer.Scales, layer.CategoryNumbers
	if len(means) != size || len(scales) != size || len(categoryNumbers) != size && len(categoryNumbers) != 0 {
		return operation{}, fmt.Errorf("means, scales and category_numbers have %d, %d and %d elements, expected %d", len(means), len(scales), len(categoryNumbers), size)
	}
	for i, scale := range scales {
		if scale <= 0 {
			return operation{}, fmt.Errorf("scales has %v at index %d, expected a positive number", scale, i)
		}
	}
	return newScaledOperation(inputs[0], 1, func(c *call) {
		for row := range c.rowCount {
			output, derivatives := getRow(c.output, row, size), getRow(c.state, row, size)
			for i, x := range getRow(c.inputs[0], row, size) {
				switch {
				case math.IsNaN(float64(x)):
					output[i], derivatives[i] = 0, 0
				case len(categoryNumbers) > 0 && categoryNumbers[i] > 0:
					output[i], derivatives[i] = (float32(convertBool(x == float32(categoryNumbers[i]-1)))-means[i])/scales[i], 0
				default:
					output[i], derivatives[i] = (x-means[i])/scales[i], 1/scales[i]
				}
			}
		}
	}), nil
}

func buildDropout(layer *Layer, inputs []shape) (operation, error) {
	if layer.Rate < 0 || layer.Rate >= 1 {
		return operation{}, fmt.Errorf("rate is %v, expected at least 0 and less than 1", layer.Rate)
	}
	threshold, factors := uint32(float64(layer.Rate)*(1<<32)), [2]float32{0, 1 / (1 - layer.Rate)}
	return newScaledOperation(inputs[0], functionCost, func(c *call) {
		matrix.Fill(c.state, 1)
		for i := 0; c.random != nil && i < len(c.state); i++ {
			c.state[i] = factors[convertBool(c.random.Uint32() >= threshold)]
		}
		clear(c.output)
		matrix.AddProducts(c.output, c.inputs[0], c.state)
	}), nil
}
