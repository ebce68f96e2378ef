package graph

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// InitializeParameters draws each tensor from PyTorch's default distribution.
func (p *Program) InitializeParameters(seed uint64) []float32 {
	parameters, random := make([]float32, p.ParameterCount), rand.New(rand.NewPCG(seed, 0))
	for _, t := range p.Tensors {
		for i := t.Start; i < t.End && t.drawValue != nil; i++ {
			parameters[i] = t.drawValue(random)
		}
	}
	return parameters
}

// ReadParameters returns the parameter vector from a model that has the program's tensors in any order, and perhaps others.
func (p *Program) ReadParameters(model *tensor.Model) ([]float32, error) {
	starts, indexes := make([]int, len(model.Tensors)+1), map[string]int{}
	for i, stored := range model.Tensors {
		starts[i+1], indexes[stored.Name] = starts[i]+stored.CountValues(), i
	}
	var parameters []float32
	for _, t := range p.Tensors {
		i, isStored := indexes[t.Name]
		if !isStored || !slices.Equal(model.Tensors[i].Shape, t.Shape) {
			return nil, fmt.Errorf("model has no tensor %q of shape %v, which its graph needs", t.Name, t.Shape)
		}
		parameters = append(parameters, model.Parameters[starts[i]:starts[i+1]]...)
	}
	return parameters, nil
}

// ListKinds returns the object under tensor.KindsMetadataKey. Servers infer a kind from the name of a tensor that it omits, so it omits none.
func (p *Program) ListKinds() map[string]Kind {
	kinds := map[string]Kind{}
	for _, t := range p.Tensors {
		kinds[t.Name] = t.Kind
	}
	return kinds
}
