package train

import (
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/blas"
	"gonum.org/v1/gonum/blas/blas32"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

type matrix = blas32.General

func newMatrix(rowCount, columnCount int) matrix {
	return matrix{Rows: rowCount, Cols: columnCount, Stride: columnCount, Data: make([]float32, rowCount*columnCount)}
}

func getRow(m matrix, index int) []float32 { return m.Data[index*m.Stride:][:m.Cols] }

func sliceRows(m matrix, start, end int) matrix {
	m.Rows, m.Data = end-start, m.Data[start*m.Stride:end*m.Stride]
	return m
}

// layerShape describes a fully connected layer.
type layerShape struct {
	name                  string
	inputSize, outputSize int
}

// listLayerShapes returns the layers from input to output, which is also the order of their names.
func (s *Spec) listLayerShapes() []layerShape {
	outputSize := max(1, len(s.Classes))
	if s.HiddenSize == 0 {
		return []layerShape{{"output", len(s.Features), outputSize}}
	}
	return []layerShape{{"hidden", len(s.Features), s.HiddenSize}, {"output", s.HiddenSize, outputSize}}
}

// listTensors uses the names and shapes of PyTorch's nn.Linear.
func (s *Spec) listTensors() []tensor.Tensor {
	var tensors []tensor.Tensor
	for _, shape := range s.listLayerShapes() {
		tensors = append(tensors,
			tensor.Tensor{Name: shape.name + ".bias", Shape: []uint64{uint64(shape.outputSize)}},
			tensor.Tensor{Name: shape.name + ".weight", Shape: []uint64{uint64(shape.outputSize), uint64(shape.inputSize)}})
	}
	return tensors
}

func (s *Spec) countParameters() (count int) {
	for _, shape := range s.listLayerShapes() {
		count += shape.outputSize * (1 + shape.inputSize)
	}
	return count
}

func (s *Spec) checkParameterCount(parameters []float32) error {
	if len(parameters) != s.countParameters() {
		return fmt.Errorf("model has %d parameters, expected %d", len(parameters), s.countParameters())
	}
	return nil
}

// layer aliases a part of a parameter vector.
type layer struct {
	biases  []float32
	weights matrix
}

func (s *Spec) sliceLayers(parameters []float32) []layer {
	var layers []layer
	for _, shape := range s.listLayerShapes() {
		end := shape.outputSize * (1 + shape.inputSize)
		layers = append(layers, layer{
			biases:  parameters[:shape.outputSize],
			weights: matrix{Rows: shape.outputSize, Cols: shape.inputSize, Stride: shape.inputSize, Data: parameters[shape.outputSize:end]},
		})
		parameters = parameters[end:]
	}
	return layers
}

// network evaluates and trains layers in place, one batch at a time.
type network struct {
	layers       []layer
	isClassifier bool
	// outputs and gradients have a matrix per layer, with a row per example of the largest batch.
	outputs, gradients []matrix
}

func (s *Spec) newNetwork(parameters []float32, maxRowCount int) *network {
	n := &network{layers: s.sliceLayers(parameters), isClassifier: len(s.Classes) > 0}
	for _, layer := range n.layers {
		n.outputs = append(n.outputs, newMatrix(maxRowCount, len(layer.biases)))
		n.gradients = append(n.gradients, newMatrix(maxRowCount, len(layer.biases)))
	}
	return n
}

// computeOutputs returns a row of logits, or one standardized prediction, per
// row of inputs. The result is valid until the next call.
func (n *network) computeOutputs(inputs matrix) matrix {
	for i, layer := range n.layers {
		outputs := sliceRows(n.outputs[i], 0, inputs.Rows)
		for row := range outputs.Rows {
			copy(getRow(outputs, row), layer.biases)
		}
		blas32.Gemm(blas.NoTrans, blas.Trans, 1, inputs, layer.weights, 1, outputs)
		if i < len(n.layers)-1 {
			for j, value := range outputs.Data {
				outputs.Data[j] = max(value, 0)
			}
		}
		inputs = outputs
	}
	return inputs
}

// applyGradient takes one SGD step on the batch mean of the loss: the
// cross-entropy for a classifier, and otherwise half the squared error.
func (n *network) applyGradient(inputs matrix, targets []float32, learningRate float32) {
	gradients := n.computeOutputs(inputs)
	for row, target := range targets {
		if gradient := getRow(gradients, row); n.isClassifier {
			applySoftmax(gradient)
			gradient[int(target)]--
		} else {
			gradient[0] -= target
		}
	}
	step := -learningRate / float32(inputs.Rows)
	for i := len(n.layers) - 1; i > 0; i-- {
		activations, propagated := sliceRows(n.outputs[i-1], 0, inputs.Rows), sliceRows(n.gradients[i-1], 0, inputs.Rows)
		blas32.Gemm(blas.NoTrans, blas.NoTrans, 1, gradients, n.layers[i].weights, 0, propagated)
		for j, activation := range activations.Data {
			if activation == 0 {
				propagated.Data[j] = 0
			}
		}
		n.layers[i].updateWeights(activations, gradients, step)
		gradients = propagated
	}
	n.layers[0].updateWeights(inputs, gradients, step)
}

func (l layer) updateWeights(inputs, gradients matrix, step float32) {
	blas32.Gemm(blas.Trans, blas.NoTrans, step, gradients, inputs, 1, l.weights)
	for row := range gradients.Rows {
		for j, gradient := range getRow(gradients, row) {
			l.biases[j] += step * gradient
		}
	}
}

func applySoftmax(logits []float32) {
	var total float32
	largest := slices.Max(logits)
	for i, logit := range logits {
		logits[i] = float32(math.Exp(float64(logit - largest)))
		total += logits[i]
	}
	for i := range logits {
		logits[i] /= total
	}
}
