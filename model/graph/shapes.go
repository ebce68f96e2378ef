package graph

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

func validateShape(sizes []int) error {
	if len(sizes) < 1 || len(sizes) > 2 {
		return fmt.Errorf("shape has %d axes, expected [size] or [channels, length]", len(sizes))
	}
	return nil
}

func buildReshape(layer *Layer, inputs []shape) (operation, error) {
	err := validateShape(layer.Shape)
	if err == nil && multiplySizes(layer.Shape...) != inputs[0].countValues() {
		err = fmt.Errorf("shape is %v, expected the %d values of the input, whose shape is %v", layer.Shape, inputs[0].countValues(), inputs[0])
	}
	return operation{shape: layer.Shape}, err
}

func buildFlatten(_ *Layer, inputs []shape) (operation, error) {
	return operation{shape: shape{inputs[0].countValues()}}, nil
}

func buildTranspose(_ *Layer, inputs []shape) (operation, error) {
	channelCount, length, size := inputs[0][0], inputs[0].getLastSize(), inputs[0].countValues()
	return operation{
		shape: shape{length, channelCount},
		forward: func(c *call) {
			clear(c.output)
			for row := range c.rowCount {
				matrix.AddMatrix(matrix.New(getRow(c.output, row, size), channelCount), matrix.New(getRow(c.inputs[0], row, size), length).Transpose())
			}
		},
		backward: func(c *call) {
			for row := range c.rowCount {
				matrix.AddMatrix(matrix.New(getRow(c.inputGradients[0], row, size), length), matrix.New(getRow(c.outputGradient, row, size), channelCount).Transpose())
			}
		},
	}, requireChannels(inputs[0])
}

// piece is the range [start, end) of one input, on the axis of a layer.
type piece struct{ inputIndex, start, end int }

// newJoinOperation concatenates pieces, whose inputs have equal sizes on any other axis.
func newJoinOperation(inputs []shape, axis int, pieces []piece) operation {
	outerSize, innerSize, size := inputs[0][:axis].countValues(), inputs[0][axis+1:].countValues(), 0
	for _, p := range pieces {
		size = min(size+p.end-p.start, MaxSize+1)
	}
	forEachPiece := func(c *call, joined []float32, parts [][]float32, handle func(joined, part []float32)) {
		for outer := range c.rowCount * outerSize {
			for _, p := range pieces {
				count := (p.end - p.start) * innerSize
				if part := parts[p.inputIndex]; part != nil {
					handle(joined[:count], part[(outer*inputs[p.inputIndex][axis]+p.start)*innerSize:][:count])
				}
				joined = joined[count:]
			}
		}
	}
	return operation{
		shape: inputs[0].replaceSize(axis, size),
		forward: func(c *call) {
			forEachPiece(c, c.output, c.inputs, func(joined, part []float32) { copy(joined, part) })
		},
		backward: func(c *call) {
			forEachPiece(c, c.outputGradient, c.inputGradients, func(joined, part []float32) { matrix.AddScaled(part, 1, joined) })
		},
	}
}

func validateAxis(axis int, input shape) error {
	if axis >= len(input) {
		return fmt.Errorf("axis is %d, but the input has the shape %v", axis, input)
	}
	return nil
}

func buildSlice(layer *Layer, inputs []shape) (operation, error) {
	if err := validateAxis(layer.Axis, inputs[0]); err != nil {
		return operation{}, err
	}
	size := inputs[0][layer.Axis]
	end := cmp.Or(layer.End, size)
	if layer.Start >= end || end > size {
		return operation{}, fmt.Errorf("start is %d and end is %d, expected start < end <= %d", layer.Start, end, size)
	}
	return newJoinOperation(inputs, layer.Axis, []piece{{0, layer.Start, end}}), nil
}

func buildGather(layer *Layer, inputs []shape) (operation, error) {
	if err := validateAxis(layer.Axis, inputs[0]); err != nil {
		return operation{}, err
	}
	var pieces []piece
	for _, index := range layer.Indexes {
		switch size, last := inputs[0][layer.Axis], len(pieces)-1; {
		case index >= size:
			return operation{}, fmt.Errorf("indexes has %d, expected 0 to %d", index, size-1)
		case last >= 0 && pieces[last].end == index:
			pieces[last].end++
		default:
			pieces = append(pieces, piece{0, index, index + 1})
		}
	}
	return newJoinOperation(inputs, layer.Axis, pieces), nil
}

func buildConcatenate(layer *Layer, inputs []shape) (operation, error) {
	var pieces []piece
	for i, input := range inputs {
		if err := validateAxis(layer.Axis, input); err != nil {
			return operation{}, err
		}
		if !slices.Equal(input.replaceSize(layer.Axis, 0), inputs[0].replaceSize(layer.Axis, 0)) {
			return operation{}, fmt.Errorf("inputs have the shapes %v and %v, which may differ only on axis %d", inputs[0], input, layer.Axis)
		}
		pieces = append(pieces, piece{i, 0, input[layer.Axis]})
	}
	return newJoinOperation(inputs, layer.Axis, pieces), nil
}
