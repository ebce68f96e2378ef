package graph

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const maxNameSize = 200

// Kind says how training changes a tensor. Its values are those under tensor.KindsMetadataKey.
type Kind string

// The kinds of a graph's tensors.
const (
	KindWeight   Kind = "weight"
	KindMean     Kind = "statistic"
	KindVariance Kind = "variance"
	KindFrozen   Kind = "constant"
)

// Tensor is the part [Start, End) of the parameter vector.
type Tensor struct {
	tensor.Tensor

	Kind       Kind
	Start, End int

	drawValue func(*rand.Rand) float32
}

// Step is a layer with its defaults for Name, Inputs and Module filled in, and with the shape of its output for one row.
type Step struct {
	Layer

	OutputShape []int

	operation operation
	// inputIndexes count the graph's input as 0, and the first step as 1.
	inputIndexes []int
	// tensorIndexes has -1 for a tensor that the layer lacks.
	tensorIndexes [tensorsPerLayer]int
	// needsGradient means that the output depends on a tensor of KindWeight.
	needsGradient bool
}

// Program is a valid Graph. Callers must not modify it, which makes it safe for concurrent use.
type Program struct {
	Steps []Step
	// Tensors are in the order of the layers, and within a layer in that of their names.
	Tensors                               []Tensor
	InputSize, OutputSize, ParameterCount int
	Loss                                  Loss

	scratchSize     int
	needsWholeBatch bool
}

// Compile validates g, in time and memory proportional to its encoding. The result aliases the lists of g.
func Compile(g *Graph) (*Program, error) {
	switch {
	case g.InputSize < 1 || g.InputSize > MaxSize:
		return nil, fmt.Errorf("input_size is %d, expected 1 to %d", g.InputSize, MaxSize)
	case len(g.Layers) < 1 || len(g.Layers) > MaxLayerCount:
		return nil, fmt.Errorf("graph has %d layers, expected 1 to %d", len(g.Layers), MaxLayerCount)
	}
	if err := cmp.Or(g.checkVersion(), g.Loss.validate()); err != nil {
		return nil, err
	}
	p := &Program{InputSize: g.InputSize, Loss: g.Loss, Steps: make([]Step, 0, len(g.Layers))}
	for i, layer := range g.Layers {
		layer.Name = cmp.Or(layer.Name, strconv.Itoa(i))
		if err := p.appendStep(Step{Layer: layer}); err != nil {
			return nil, fmt.Errorf("layer %.80q (%.40s): %w", layer.Name, layer.Type, err)
		}
	}
	p.OutputSize = p.getShape(len(p.Steps)).countValues()
	if err := p.checkOutputsAreUsed(); err != nil {
		return nil, err
	}
	return p, nil
}

// findValue returns the index of a name in the form of Step.inputIndexes, or -1.
func (p *Program) findValue(name string) int {
	for i := range p.Steps {
		if p.Steps[i].Name == name {
			return i + 1
		}
	}
	if name == InputName {
		return 0
	}
	return -1
}

func (p *Program) getShape(valueIndex int) shape {
	if valueIndex == 0 {
		return shape{p.InputSize}
	}
	return p.Steps[valueIndex-1].OutputShape
}

func (p *Program) appendStep(step Step) error {
	definition, isKnown := layerTypes[step.Type]
	switch {
	case !isKnown:
		return fmt.Errorf("type is unknown, expected one of %s", strings.Join(ListLayerTypes(), ", "))
	case p.findValue(step.Name) >= 0:
		return errors.New("name is that of the input or of an earlier layer")
	case max(len(step.Name), len(step.Module)) > maxNameSize:
		return fmt.Errorf("name or module exceeds %d bytes", maxNameSize)
	}
	inputShapes, err := p.resolveInputs(&step, definition.inputCount)
	if err := cmp.Or(definition.validateKeys(&step.Layer), err); err != nil {
		return err
	}
	if step.operation, err = definition.buildOperation(&step.Layer, inputShapes); err != nil {
		return err
	}
	step.OutputShape = step.operation.shape
	if count := step.operation.shape.countValues(); count < 1 || max(count, step.operation.scratchSize) > MaxSize {
		return fmt.Errorf("output has the shape %v, expected 1 to %d values, also in intermediate results", step.OutputShape, MaxSize)
	}
	if err := p.resolveTensors(&step); err != nil {
		return err
	}
	p.scratchSize, p.needsWholeBatch = max(p.scratchSize, step.operation.scratchSize), p.needsWholeBatch || step.operation.needsWholeBatch
	p.Steps = append(p.Steps, step)
	return nil
}

func (p *Program) resolveInputs(step *Step, expectedCount int) (shapes []shape, err error) {
	if len(step.Inputs) == 0 && expectedCount != 0 {
		if step.Inputs = []string{InputName}; len(p.Steps) > 0 {
			step.Inputs[0] = p.Steps[len(p.Steps)-1].Name
		}
	}
	if expectedCount == anyInputCount {
		expectedCount = min(len(step.Inputs), MaxLayerCount)
	}
	if len(step.Inputs) != expectedCount {
		return nil, fmt.Errorf("inputs has %d names, expected %d", len(step.Inputs), expectedCount)
	}
	for _, name := range step.Inputs {
		index := p.findValue(name)
		if index < 0 {
			return nil, fmt.Errorf("inputs has %.80q, expected %q or the name of an earlier layer", name, InputName)
		}
		step.inputIndexes, shapes = append(step.inputIndexes, index), append(shapes, p.getShape(index))
		step.needsGradient = step.needsGradient || index > 0 && p.Steps[index-1].needsGradient
	}
	return shapes, nil
}

func (p *Program) resolveTensors(step *Step) (err error) {
	definitions := &step.operation.tensors
	if step.NoBias {
		definitions[biasIndex].shape = nil
	}
	if step.NoWeight {
		definitions[weightIndex].shape = nil
	}
	for _, suffix := range step.Frozen {
		if i := slices.Index(tensorSuffixes[:], suffix); i < 0 || definitions[i].shape == nil {
			return fmt.Errorf("frozen has %.40q, which is not a tensor of the layer", suffix)
		}
	}
	for i, definition := range definitions {
		if step.tensorIndexes[i] = -1; definition.shape == nil {
			continue
		}
		step.Module = cmp.Or(step.Module, step.Name)
		name, kind := step.Module+"."+tensorSuffixes[i], [...]Kind{KindWeight, KindMean, KindVariance, KindWeight}[i]
		if step.Type == "parameter" {
			name = step.Module
		}
		if slices.Contains(step.Frozen, tensorSuffixes[i]) {
			kind = KindFrozen
		}
		if step.tensorIndexes[i], err = p.addTensor(name, kind, definition); err != nil {
			return err
		}
		step.needsGradient = step.needsGradient || kind == KindWeight
	}
	return nil
}

// addTensor returns the index of a new tensor, or of an equal one that an earlier layer has.
func (p *Program) addTensor(name string, kind Kind, definition tensorDefinition) (int, error) {
	added := Tensor{Kind: kind, Start: p.ParameterCount, End: p.ParameterCount + multiplySizes(definition.shape...), drawValue: definition.drawValue}
	added.Name = name
	for _, size := range definition.shape {
		added.Shape = append(added.Shape, uint64(size))
	}
	for i := range p.Tensors {
		if shared := &p.Tensors[i]; shared.Name == name && shared.Kind == kind && slices.Equal(shared.Shape, added.Shape) {
			return i, nil
		} else if shared.Name == name {
			return 0, fmt.Errorf("tensor %q has the shape %v and the kind %s, but %v and %s in an earlier layer", name, added.Shape, kind, shared.Shape, shared.Kind)
		}
	}
	if added.End > MaxSize {
		return 0, fmt.Errorf("tensor %q of shape %v exceeds the limit of %d parameters", name, added.Shape, MaxSize)
	}
	p.Tensors, p.ParameterCount = append(p.Tensors, added), added.End
	return len(p.Tensors) - 1, nil
}

// checkOutputsAreUsed finds a branch that a mistake in inputs has disconnected.
func (p *Program) checkOutputsAreUsed() error {
	isUsed := make([]bool, len(p.Steps)+1)
	for i := range p.Steps {
		for _, index := range p.Steps[i].inputIndexes {
			isUsed[index] = true
		}
	}
	if i := slices.Index(isUsed[1:len(p.Steps)], false); i >= 0 {
		return fmt.Errorf("layer %q (%s) is not the last one, and is the input of no other", p.Steps[i].Name, p.Steps[i].Type)
	}
	return nil
}
