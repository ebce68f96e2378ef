package train

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Network is a compiled Spec. It is safe for concurrent use.
type Network struct {
	// Preprocessing has no tensors. It maps a Table's value of each feature to the inputs of Program.
	Preprocessing *graph.Program
	// Program has all parameters of the model, except for a last one of Spec.RowScale.
	Program *graph.Program

	spec *Spec
}

// Compile returns the graphs of s, which the caller must not modify afterwards.
func (s *Spec) Compile() (*Network, error) {
	described, err := s.buildGraph()
	if err != nil {
		return nil, err
	}
	n := &Network{spec: s}
	if n.Program, err = graph.Compile(described); err != nil {
		return nil, err
	}
	if n.Preprocessing, err = graph.Compile(s.buildPreprocessing()); err != nil {
		return nil, fmt.Errorf("preprocessing: %w", err)
	}
	switch expected := s.countOutputs(); {
	case n.Program.InputSize != n.Preprocessing.OutputSize:
		return nil, fmt.Errorf("graph has %d inputs, but the columns give %d: %.40q", n.Program.InputSize, n.Preprocessing.OutputSize, listNames(s.listInputs()))
	case n.Program.OutputSize != expected && (n.Program.OutputSize != 1 || expected != 2 || s.Survival != nil):
		return nil, fmt.Errorf("last layer has %d outputs, expected %d for the %s", n.Program.OutputSize, expected, s.DescribeTask())
	case !slices.ContainsFunc(n.Program.Tensors, func(t graph.Tensor) bool { return t.Kind == graph.KindWeight }):
		return nil, errors.New("graph has no tensor that training changes")
	case n.Program.Loss != s.getLoss():
		return nil, fmt.Errorf("graph has the loss %q, expected %q for the %s", n.Program.Loss, s.getLoss(), s.DescribeTask())
	}
	return n, nil
}

// mustCompile is for the methods that require a valid Spec.
func (s *Spec) mustCompile() *Network {
	network, err := s.Compile()
	if err != nil {
		panic(fmt.Sprint("spec is invalid: ", err))
	}
	return network
}

func (s *Spec) countOutputs() int {
	if s.Survival != nil {
		return len(s.Survival.IntervalEnds)
	}
	return max(1, len(s.Classes))
}

func (s *Spec) getLoss() graph.Loss {
	switch {
	case s.Survival != nil:
		return graph.Survival
	case len(s.Classes) > 0:
		return graph.CrossEntropy
	}
	return graph.SquaredError
}

// buildGraph returns s.Graph, or else the linear model or the MLP.
func (s *Spec) buildGraph() (*graph.Graph, error) {
	if s.Graph != "" {
		return graph.ParseGraph(s.Graph)
	}
	var layers []graph.Layer
	if s.HiddenSize > 0 {
		layers = []graph.Layer{{Type: "dense", Name: "hidden", Size: s.HiddenSize}, {Type: "relu"}}
	}
	if s.Survival == nil {
		layers = append(layers, graph.Layer{Type: "dense", Name: "output", Size: s.countOutputs()})
	} else {
		// The odds of an event are proportional in all intervals.
		layers = append(layers, graph.Layer{Type: "dense", Name: "output", Size: 1},
			graph.Layer{Type: "parameter", Name: "baseline", Shape: []int{s.countOutputs()}}, graph.Layer{Type: "add", Inputs: []string{"output", "baseline"}})
	}
	return &graph.Graph{Version: graph.FormatVersion, InputSize: len(s.listInputs()), Layers: layers, Loss: s.getLoss()}, nil
}

// listInputs returns the features, except for the time of Survival.
func (s *Spec) listInputs() []Column {
	if s.Survival != nil {
		return s.Features[:len(s.Features)-1]
	}
	return s.Features
}

func (s *Spec) buildPreprocessing() *graph.Graph {
	var layers []graph.Layer
	if s.Preset == PresetBeats {
		layers = listBeatLayers()
	} else if s.Survival != nil {
		layers = []graph.Layer{{Type: "slice", End: len(s.listInputs())}}
	}
	standardize := graph.Layer{Type: "standardize"}
	for _, input := range s.listInputs() {
		if input.IsRaw {
			// A category's index becomes its number, which leaves 0 for a missing value.
			input = Column{Mean: -float32(min(1, len(s.Categories[input.Name]))), Scale: 1}
		}
		standardize.Means, standardize.Scales = append(standardize.Means, input.Mean), append(standardize.Scales, input.Scale)
		standardize.CategoryNumbers = append(standardize.CategoryNumbers, input.CategoryNumber)
	}
	return &graph.Graph{Version: graph.FormatVersion, InputSize: len(s.Features), Layers: append(layers, standardize)}
}

// listTensors returns those of a model file.
func (n *Network) listTensors() (tensors []tensor.Tensor) {
	for _, t := range n.Program.Tensors {
		tensors = append(tensors, t.Tensor)
	}
	if n.spec.RowScale != nil {
		tensors = append(tensors, tensor.Tensor{Name: rowScaleTensor, Shape: []uint64{1}})
	}
	return tensors
}

func (n *Network) countParameters() int {
	if n.spec.RowScale != nil {
		return n.Program.ParameterCount + 1
	}
	return n.Program.ParameterCount
}

func (n *Network) checkParameterCount(parameters []float32) error {
	if len(parameters) != n.countParameters() {
		return fmt.Errorf("model has %d parameters, expected %d", len(parameters), n.countParameters())
	}
	return nil
}

// initializeParameters starts a linear model at zero, an MLP with He's initialization, and a Graph as PyTorch would.
func (n *Network) initializeParameters(seed uint64) []float32 {
	s, parameters := n.spec, make([]float32, n.countParameters())
	if s.Graph != "" {
		copy(parameters, n.Program.InitializeParameters(seed))
	}
	if s.HiddenSize == 0 {
		return parameters
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for index, smallFactor := range smallWeightFactors {
		weight := n.Program.Tensors[2*index+1]
		deviation := math.Sqrt(2 / float64(weight.Shape[1]))
		if s.HasSmallInitialWeights {
			deviation *= smallFactor
		}
		for i := weight.Start; i < weight.End; i++ {
			parameters[i] = float32(deviation * random.NormFloat64())
		}
	}
	for i := 0; s.HasSmallInitialWeights && i < s.HiddenSize/unitsPerActiveUnit; i++ {
		parameters[i] = 1
	}
	return parameters
}

// buildExamples takes the values of the features, followed by those of the label.
func (n *Network) buildExamples(ctx context.Context, columns [][]float32) (examples graph.Examples, err error) {
	s, labels := n.spec, columns[len(columns)-1]
	values := make([]float32, 0, len(labels)*len(s.Features))
	for row, label := range labels {
		for _, column := range columns[:len(s.Features)] {
			values = append(values, column[row])
		}
		switch {
		case s.Survival != nil:
			examples.Targets = s.Survival.appendTargets(examples.Targets, values[len(values)-1], label == 1)
		case len(s.Classes) > 0:
			examples.Targets = append(examples.Targets, label)
		default:
			examples.Targets = append(examples.Targets, (label-s.Label.Mean)/s.Label.Scale)
		}
	}
	if examples.Inputs, err = n.Preprocessing.ComputeOutputs(ctx, nil, values); s.MaxInputNorm > 0 {
		for inputs := range slices.Chunk(examples.Inputs, n.Program.InputSize) {
			squaredNorm := 1.0
			for _, value := range inputs {
				squaredNorm += float64(value) * float64(value)
			}
			examples.Weights = append(examples.Weights, min(1, s.MaxInputNorm/float32(math.Sqrt(squaredNorm))))
		}
	}
	return examples, err
}
