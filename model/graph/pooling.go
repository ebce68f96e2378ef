package graph

import (
	"cmp"
	"fmt"
)

// newPoolingWindow covers the whole channel if the layer has no kernel_size.
func newPoolingWindow(layer *Layer, input shape) (window, error) {
	size := cmp.Or(layer.KernelSize, input.getLastSize())
	if 2*layer.Padding > size {
		return window{}, fmt.Errorf("padding is %d, expected at most half of kernel_size, which is %d", layer.Padding, size)
	}
	return newWindow(input, size, cmp.Or(layer.Stride, size), layer.Padding, 1)
}

// findInputRange returns the inputs [start, end) of one output. The range is never empty.
func (w window) findInputRange(outputIndex int) (start, end int) {
	start = outputIndex*w.stride - w.padding
	return max(start, 0), min(start+w.size, w.inputLength)
}

// buildMaxPool saves the index of each maximum in its channel, which is at most MaxSize and so exact in a float32.
func buildMaxPool(layer *Layer, inputs []shape) (operation, error) {
	w, err := newPoolingWindow(layer, inputs[0])
	output := shape{inputs[0][0], w.outputLength}
	return operation{
		shape: output, stateSize: output.countValues(), productCount: w.size,
		forward: func(c *call) {
			for channel := range c.rowCount * output[0] {
				input, maxima, indexes := getRow(c.inputs[0], channel, w.inputLength), getRow(c.output, channel, w.outputLength), getRow(c.state, channel, w.outputLength)
				for i := range maxima {
					best, end := w.findInputRange(i)
					for j := best + 1; j < end; j++ {
						// This form compiles without a branch, which would be mispredicted half of the time.
						best += (j - best) * convertBool(input[j] > input[best])
					}
					maxima[i], indexes[i] = input[best], float32(best)
				}
			}
		},
		backward: func(c *call) {
			for channel := range c.rowCount * output[0] {
				gradient, indexes := getRow(c.inputGradients[0], channel, w.inputLength), getRow(c.state, channel, w.outputLength)
				for i, value := range getRow(c.outputGradient, channel, w.outputLength) {
					gradient[int(indexes[i])] += value
				}
			}
		},
	}, err
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

// buildAveragePool counts the zeros of the padding.
func buildAveragePool(layer *Layer, inputs []shape) (operation, error) {
	w, err := newPoolingWindow(layer, inputs[0])
	channelCount := inputs[0][0]
	return operation{
		shape: shape{channelCount, w.outputLength}, productCount: w.size,
		forward: func(c *call) {
			for channel := range c.rowCount * channelCount {
				input, means := getRow(c.inputs[0], channel, w.inputLength), getRow(c.output, channel, w.outputLength)
				for i := range means {
					start, end := w.findInputRange(i)
					var total float32
					for _, value := range input[start:end] {
						total += value
					}
					means[i] = total / float32(w.size)
				}
			}
		},
		backward: func(c *call) {
			for channel := range c.rowCount * channelCount {
				gradient := getRow(c.inputGradients[0], channel, w.inputLength)
				for i, value := range getRow(c.outputGradient, channel, w.outputLength) {
					start, end := w.findInputRange(i)
					for j, share := start, value/float32(w.size); j < end; j++ {
						gradient[j] += share
					}
				}
			}
		},
	}, err
}
