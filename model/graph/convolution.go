package graph

import (
	"cmp"
	"fmt"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

// window slides over a channel that has padding zeros at both ends.
type window struct {
	size, stride, padding, dilation int
	inputLength, outputLength       int
}

func newWindow(input shape, size, stride, padding, dilation int) (window, error) {
	if err := cmp.Or(requireChannels(input), requirePositive("kernel_size", size)); err != nil {
		return window{}, err
	}
	span := multiplySizes(dilation, size-1) + 1
	if span > input[1]+2*padding {
		return window{}, fmt.Errorf("kernel spans %d values, but the input has the length %d and the padding %d", span, input[1], padding)
	}
	return window{size, stride, padding, dilation, input[1], (input[1]+2*padding-span)/stride + 1}, nil
}

// findTapRange returns the outputs [start, end) for which one element of the kernel is outside the padding, and its input index at start.
func (w window) findTapRange(tap int) (start, end, inputIndex int) {
	offset := tap*w.dilation - w.padding
	start, end = (max(0, -offset)+w.stride-1)/w.stride, min(w.outputLength, (max(0, w.inputLength-offset)+w.stride-1)/w.stride)
	if start >= end {
		return 0, 0, 0
	}
	return start, end, start*w.stride + offset
}

// expandChannels writes one row per channel and element of the kernel, with that element's input for each output.
func (w window) expandChannels(expanded, channels []float32) {
	for tap := range w.size {
		start, end, inputIndex := w.findTapRange(tap)
		for channel := range len(channels) / w.inputLength {
			row, input := getRow(expanded, channel*w.size+tap, w.outputLength), getRow(channels, channel, w.inputLength)[inputIndex:]
			clear(row[:start])
			clear(row[end:])
			if row = row[start:end]; w.stride == 1 {
				copy(row, input)
				continue
			}
			for i := range row {
				row[i] = input[i*w.stride]
			}
		}
	}
}

// addExpanded is the adjoint of expandChannels.
func (w window) addExpanded(channels, expanded []float32) {
	for tap := range w.size {
		start, end, inputIndex := w.findTapRange(tap)
		for channel := range len(channels) / w.inputLength {
			row, input := getRow(expanded, channel*w.size+tap, w.outputLength)[start:end], getRow(channels, channel, w.inputLength)[inputIndex:]
			if w.stride == 1 {
				matrix.AddScaled(input[:len(row)], 1, row)
				continue
			}
			for i, value := range row {
				input[i*w.stride] += value
			}
		}
	}
}

// convolution multiplies the weights of each group by its expanded input channels. Its sizes are those of one group in one row.
type convolution struct {
	window

	groupCount, inputSize, outputSize, weightSize int
	// productCount is the number of input channels in a group, times the size of the kernel.
	productCount int
}

func buildConvolution(layer *Layer, inputs []shape) (operation, error) {
	w, err := newWindow(inputs[0], layer.KernelSize, cmp.Or(layer.Stride, 1), layer.Padding, cmp.Or(layer.Dilation, 1))
	if err := cmp.Or(err, requirePositive("size", layer.Size)); err != nil {
		return operation{}, err
	}
	groupCount := cmp.Or(layer.Groups, 1)
	if inputs[0][0]%groupCount != 0 || layer.Size%groupCount != 0 {
		return operation{}, fmt.Errorf("groups is %d, expected a divisor of the %d input channels and of size, which is %d", groupCount, inputs[0][0], layer.Size)
	}
	inputCount, outputCount := inputs[0][0]/groupCount, layer.Size/groupCount
	v := &convolution{
		window: w, groupCount: groupCount, inputSize: inputCount * w.inputLength, outputSize: multiplySizes(outputCount, w.outputLength),
		weightSize: multiplySizes(outputCount, inputCount, w.size), productCount: multiplySizes(inputCount, w.size),
	}
	return operation{
		shape: shape{layer.Size, w.outputLength}, tensors: defineLinearTensors(layer.Size, inputCount, w.size),
		scratchSize: multiplySizes(v.productCount, w.outputLength), productCount: v.productCount, forward: v.runForward, backward: v.runBackward,
	}, nil
}

func (v *convolution) getWeights(values []float32, index int) matrix.Matrix {
	return matrix.New(getRow(values, index%v.groupCount, v.weightSize), v.productCount)
}

func (v *convolution) runForward(c *call) {
	clear(c.output)
	biases, expanded := c.tensors[biasIndex], c.scratch[:v.productCount*v.outputLength]
	for i := 0; biases != nil && i < len(c.output)/v.outputLength; i++ {
		matrix.Fill(getRow(c.output, i, v.outputLength), biases[i%len(biases)])
	}
	for i := range c.rowCount * v.groupCount {
		v.expandChannels(expanded, getRow(c.inputs[0], i, v.inputSize))
		c.multiplier.AddProduct(matrix.New(getRow(c.output, i, v.outputSize), v.outputLength), v.getWeights(c.tensors[weightIndex], i), matrix.New(expanded, v.outputLength))
	}
}

func (v *convolution) runBackward(c *call) {
	biasGradient, expanded := c.tensorGradients[biasIndex], c.scratch[:v.productCount*v.outputLength]
	for i := 0; biasGradient != nil && i < len(c.output)/v.outputLength; i++ {
		biasGradient[i%len(biasGradient)] += matrix.Sum(getRow(c.outputGradient, i, v.outputLength))
	}
	for i := range c.rowCount * v.groupCount {
		outputGradient := matrix.New(getRow(c.outputGradient, i, v.outputSize), v.outputLength)
		if gradient := c.tensorGradients[weightIndex]; gradient != nil {
			v.expandChannels(expanded, getRow(c.inputs[0], i, v.inputSize))
			c.multiplier.AddProduct(v.getWeights(gradient, i), outputGradient, matrix.New(expanded, v.outputLength).Transpose())
		}
		if gradient := c.inputGradients[0]; gradient != nil {
			clear(expanded)
			c.multiplier.AddProduct(matrix.New(expanded, v.outputLength), v.getWeights(c.tensors[weightIndex], i).Transpose(), outputGradient)
			v.addExpanded(getRow(gradient, i, v.inputSize), expanded)
		}
	}
}
