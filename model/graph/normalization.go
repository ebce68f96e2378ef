package graph

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

const (
	// DefaultEpsilon is that of a normalization without Layer.Epsilon.
	DefaultEpsilon  = 1e-5
	defaultMomentum = 0.1
	// normalizationPassCount is the number of times that a layer reads each value.
	normalizationPassCount = 4
)

// normalization gives each group of values the mean 0 and the variance 1, and then applies a weight and a bias per channel.
// The state has the normalized values, followed by the inverse deviation of each group.
type normalization struct {
	channelCount, length int
	// segmentSize is the number of consecutive values in a group.
	segmentSize int
	epsilon     float32
	// isBatch means that a group has one segment in every row, and running statistics. Otherwise each segment is a group.
	isBatch, isFrozen bool
	momentum          float32
}

func drawOne(*rand.Rand) float32 { return 1 }

func (n *normalization) buildOperation(layer *Layer, input shape) (operation, error) {
	n.epsilon, n.momentum = cmp.Or(layer.Epsilon, DefaultEpsilon), cmp.Or(layer.Momentum, defaultMomentum)
	if n.epsilon < 0 || n.momentum < 0 || n.momentum > 1 {
		return operation{}, fmt.Errorf("epsilon is %v and momentum is %v, expected positive numbers and a momentum of at most 1", n.epsilon, n.momentum)
	}
	channels := []int{n.channelCount}
	built := operation{
		shape: input, stateSize: input.countValues() + input.countValues()/n.segmentSize, productCount: normalizationPassCount,
		tensors: [...]tensorDefinition{biasIndex: {shape: channels}, weightIndex: {channels, drawOne}}, forward: n.runForward, backward: n.runBackward,
	}
	if n.isBatch {
		built.tensors[meanIndex], built.tensors[varianceIndex], built.needsWholeBatch = tensorDefinition{shape: channels}, tensorDefinition{channels, drawOne}, !n.isFrozen
	}
	return built, nil
}

func buildBatchNorm(layer *Layer, inputs []shape) (operation, error) {
	length, isFrozen := inputs[0][1:].countValues(), slices.Contains(layer.Frozen, tensorSuffixes[meanIndex])
	if isFrozen != slices.Contains(layer.Frozen, tensorSuffixes[varianceIndex]) {
		return operation{}, errors.New("frozen must have both of running_mean and running_var, or neither")
	}
	return (&normalization{channelCount: inputs[0][0], length: length, segmentSize: length, isBatch: true, isFrozen: isFrozen}).buildOperation(layer, inputs[0])
}

func buildLayerNorm(layer *Layer, inputs []shape) (operation, error) {
	size := inputs[0].getLastSize()
	return (&normalization{channelCount: size, length: 1, segmentSize: size}).buildOperation(layer, inputs[0])
}

func buildGroupNorm(layer *Layer, inputs []shape) (operation, error) {
	input, groupCount := inputs[0], cmp.Or(layer.Groups, 1)
	if input[0]%groupCount != 0 {
		return operation{}, fmt.Errorf("groups is %d, expected a divisor of the %d channels", groupCount, input[0])
	}
	return (&normalization{channelCount: input[0], length: input[1:].countValues(), segmentSize: input.countValues() / groupCount}).buildOperation(layer, input)
}

// countGroups also returns the distance between the segments of one group.
func (n *normalization) countGroups(c *call) (groupCount, stride int) {
	if n.isBatch {
		return n.channelCount, n.channelCount * n.length
	}
	return len(c.output) / n.segmentSize, len(c.output)
}

// usesRunningStatistics is also true for a batch of a single value per channel, which has no variance.
func (n *normalization) usesRunningStatistics(c *call) bool {
	return n.isBatch && (!c.isTraining || n.isFrozen || c.rowCount*n.length == 1)
}

func (n *normalization) runForward(c *call) {
	groupCount, stride := n.countGroups(c)
	normalized, inverses := c.state[:len(c.output)], c.state[len(c.output):]
	for group := range groupCount {
		mean, variance := n.computeMoments(c, group)
		inverses[group] = float32(1 / math.Sqrt(variance+float64(n.epsilon)))
		for start := group * n.segmentSize; start < len(c.output); start += stride {
			matrix.SetAffine(normalized[start:][:n.segmentSize], c.inputs[0][start:], -float32(mean), inverses[group], 0)
		}
	}
	weights, biases := c.tensors[weightIndex], c.tensors[biasIndex]
	for start := 0; start < len(c.output); {
		for channel := range n.channelCount {
			if weight, bias := getOptional(weights, channel, 1), getOptional(biases, channel, 0); n.length == 1 {
				c.output[start] = weight*normalized[start] + bias
			} else {
				matrix.SetAffine(c.output[start:][:n.length], normalized[start:], 0, weight, bias)
			}
			start += n.length
		}
	}
}

func getOptional(values []float32, index int, defaultValue float32) float32 {
	if values == nil {
		return defaultValue
	}
	return values[index]
}

// computeMoments returns those of one group, and updates its running statistics.
func (n *normalization) computeMoments(c *call, group int) (mean, variance float64) {
	runningMeans, runningVariances := c.tensors[meanIndex], c.tensors[varianceIndex]
	if n.usesRunningStatistics(c) {
		return float64(runningMeans[group]), float64(runningVariances[group])
	}
	groupCount, stride := n.countGroups(c)
	count := float64(len(c.output) / groupCount)
	for start := group * n.segmentSize; start < len(c.output); start += stride {
		mean += float64(matrix.Sum(c.inputs[0][start:][:n.segmentSize]))
	}
	mean /= count
	for start := group * n.segmentSize; start < len(c.output); start += stride {
		centered := c.state[start:][:n.segmentSize]
		matrix.SetAffine(centered, c.inputs[0][start:], -float32(mean), 1, 0)
		variance += float64(matrix.Dot(centered, centered))
	}
	if n.isBatch {
		runningMeans[group] += n.momentum * (float32(mean) - runningMeans[group])
		runningVariances[group] += n.momentum * (float32(variance/(count-1)) - runningVariances[group])
	}
	return mean, variance / count
}

func (n *normalization) runBackward(c *call) {
	n.propagateAffine(c)
	if c.inputGradients[0] == nil {
		return
	}
	groupCount, stride := n.countGroups(c)
	normalized, inverses, count := c.state[:len(c.output)], c.state[len(c.output):], float64(len(c.output)/groupCount)
	for group := range groupCount {
		var total, product float64
		for start := group * n.segmentSize; start < len(c.output) && !n.usesRunningStatistics(c); start += stride {
			gradient := c.outputGradient[start:][:n.segmentSize]
			total, product = total+float64(matrix.Sum(gradient)), product+float64(matrix.Dot(gradient, normalized[start:]))
		}
		for start := group * n.segmentSize; start < len(c.output); start += stride {
			gradient := c.outputGradient[start:][:n.segmentSize]
			matrix.AddScaled(gradient, float32(-product/count), normalized[start:])
			matrix.SetAffine(gradient, gradient, float32(-total/count), inverses[group], 0)
		}
	}
	matrix.AddScaled(c.inputGradients[0], 1, c.outputGradient)
}

// propagateAffine adds the gradients of the weights and biases, and replaces outputGradient by that of the normalized values.
func (n *normalization) propagateAffine(c *call) {
	weightGradient, biasGradient := c.tensorGradients[weightIndex], c.tensorGradients[biasIndex]
	for start := 0; start < len(c.output); {
		for channel := range n.channelCount {
			gradient, weight := c.outputGradient[start:][:n.length], getOptional(c.tensors[weightIndex], channel, 1)
			total, product := gradient[0], gradient[0]*c.state[start]
			if n.length == 1 {
				gradient[0] *= weight
			} else {
				total, product = matrix.Sum(gradient), matrix.Dot(gradient, c.state[start:])
				matrix.SetAffine(gradient, gradient, 0, weight, 0)
			}
			if start += n.length; weightGradient != nil {
				weightGradient[channel] += product
			}
			if biasGradient != nil {
				biasGradient[channel] += total
			}
		}
	}
}
