package graph

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// compileLayers takes the elements of the list layers, in JSON.
func compileLayers(inputSize int, loss Loss, layers string) (*Program, error) {
	described, err := ParseGraph(`{"version": 1, "layers": [` + layers + `]}`)
	if err != nil {
		return nil, err
	}
	described.InputSize, described.Loss = inputSize, loss
	return Compile(described)
}

func mustCompile(t testing.TB, inputSize int, loss Loss, layers string) *Program {
	program, err := compileLayers(inputSize, loss, layers)
	require.NoError(t, err)
	return program
}

// drawExamples has valid targets for every loss.
func drawExamples(random *rand.Rand, p *Program, rowCount int) Examples {
	examples := Examples{Inputs: make([]float32, rowCount*p.InputSize), Targets: make([]float32, rowCount*p.GetTargetSize())}
	for i := range examples.Inputs {
		examples.Inputs[i] = float32(random.NormFloat64())
	}
	for i := range rowCount {
		examples.Targets[(i+1)*p.GetTargetSize()-1] = float32(random.IntN(2))
	}
	return examples
}

const smallNetwork = `{"type": "reshape", "shape": [2, 10]}, {"type": "convolution", "size": 4, "kernel_size": 3}, {"type": "group_norm", "groups": 2},
	{"type": "relu"}, {"type": "dropout", "rate": 0.25}, {"type": "flatten"}, {"type": "dense", "size": 3, "name": "output"}`

func TestInvalidGraphsNameTheLayerAndTheCause(t *testing.T) {
	const channels = `{"type": "reshape", "shape": [2, 3]}, `
	for layers, expected := range map[string]string{
		``:                                   "graph has 0 layers",
		`{"type": "lstm"}`:                   `layer "0" (lstm): type is unknown, expected one of abs, add`,
		`{"type": "relu", "gain": 2}`:        `unknown field "gain"`,
		`{"type": "dense"}`:                  "size is missing",
		`{"type": "dense", "size": -1}`:      "size has the value -1",
		`{"type": "dense", "size": 9999999}`: "exceeds the limit of 16777216 parameters",
		`{"type": "dense", "size": 1, "stride": 2}`:                                          "stride does not apply",
		`{"type": "dense", "size": 1, "frozen": ["kernel"]}`:                                 `frozen has "kernel"`,
		`{"type": "convolution", "size": 1, "kernel_size": 3}`:                               "add a reshape layer",
		channels + `{"type": "convolution", "size": 1, "kernel_size": 4}`:                    `layer "1" (convolution): kernel spans 4 values`,
		channels + `{"type": "convolution", "size": 3, "kernel_size": 1, "groups": 2}`:       "groups is 2",
		channels + `{"type": "add", "inputs": ["0", "input"]}`:                               "shapes [2 3] and [6]",
		`{"type": "reshape", "shape": [4]}`:                                                  "expected the 6 values",
		`{"type": "add", "inputs": ["input", "0"]}`:                                          `inputs has "0"`,
		`{"type": "relu", "name": "input"}`:                                                  "name is that of the input",
		`{"type": "relu"}, {"type": "tanh", "inputs": ["input"]}`:                            `layer "0" (relu) is not the last one`,
		`{"type": "dense", "size": 2}, {"type": "dense", "size": 2, "module": "0"}`:          `tensor "0.weight" has the shape [2 2]`,
		`{"type": "dropout", "rate": 1}`:                                                     "rate is 1",
		`{"type": "gather", "indexes": [6]}`:                                                 "indexes has 6",
		`{"type": "batch_norm", "frozen": ["running_var"]}`:                                  "both of running_mean and running_var",
		`{"type": "standardize", "means": [0, 0, 0, 0, 0, 0], "scales": [1, 1, 0, 1, 1, 1]}`: "scales has 0 at index 2",
	} {
		_, err := compileLayers(6, "", layers)
		require.ErrorContains(t, err, expected, layers)
	}
	_, err := ParseGraph(`{"version": 2, "future": 1}`)
	require.ErrorContains(t, err, "version is 2")
	_, err = ParseGraph(`{"version": 1} {}`)
	require.ErrorContains(t, err, "text follows")
}

func TestInvalidExamplesAreRefused(t *testing.T) {
	for loss, targets := range map[Loss][][]float32{
		CrossEntropy: {{3}, {-1}, {0.5}, {float32(math.NaN())}, {}}, Survival: {{3, 1}, {4, 0}, {0, 2}, {0.5, 1}, {3.5, 0}}, SquaredError: {{1}}, "": {{1, 2, 3}},
	} {
		program := mustCompile(t, 1, loss, `{"type": "dense", "size": 3}`)
		for _, target := range targets {
			_, _, err := program.ComputeGradient(program.InitializeParameters(0), Examples{Inputs: []float32{1}, Targets: target}, nil)
			require.Error(t, err, "%s %v", loss, target)
		}
	}
}

func TestSurvivalLossWeightsAPartialIntervalByItsFraction(t *testing.T) {
	program := mustCompile(t, 1, Survival, `{"type": "dense", "size": 3, "no_bias": true}`)
	loss, gradient, err := program.ComputeGradient(make([]float32, 3), Examples{Inputs: []float32{1}, Targets: []float32{1.25, 0}}, nil)
	require.NoError(t, err)
	require.InDelta(t, 1.25*math.Ln2, loss, 1e-6)
	require.InDeltaSlice(t, []float32{0.5, 0.125, 0}, gradient, 1e-6)
}

func TestStandardizeEncodesCategoriesAndMissingValues(t *testing.T) {
	program := mustCompile(t, 2, "", `{"type": "standardize", "means": [10, 0.5], "scales": [4, 0.25], "category_numbers": [0, 3]}`)
	missing := float32(math.NaN())
	outputs, err := program.ComputeOutputs(t.Context(), nil, []float32{18, 2, 8, 3, missing, missing})
	require.NoError(t, err)
	require.Equal(t, []float32{2, 2, -0.5, -2, 0, 0}, outputs)
}

func TestDropoutScalesTheKeptValuesAndTheirGradients(t *testing.T) {
	const size = 10_000
	program := mustCompile(t, 1, SquaredError, `{"type": "parameter", "shape": [10000]}, {"type": "dropout", "rate": 0.2}`)
	parameters := slices.Repeat([]float32{1}, size)
	loss, gradient, err := program.ComputeGradient(parameters, Examples{Inputs: []float32{0}, Targets: make([]float32, size)}, rand.New(rand.NewPCG(1, 2)))
	require.NoError(t, err)
	kept := slices.DeleteFunc(gradient, func(value float32) bool { return value == 0 })
	require.InDelta(t, 0.8*size, len(kept), 150)
	require.Equal(t, []float32{1.25 * 1.25}, slices.Compact(kept))
	require.InEpsilon(t, 1.25*1.25/2*float64(len(kept)), loss, 1e-6)
	outputs, err := program.ComputeOutputs(t.Context(), parameters, []float32{0})
	require.NoError(t, err)
	require.Equal(t, parameters, outputs)
}

func TestTrainingDependsOnlyOnTheSeed(t *testing.T) {
	program := mustCompile(t, 20, CrossEntropy, smallNetwork)
	examples := drawExamples(rand.New(rand.NewPCG(1, 2)), program, 37)
	trainModel := func(seed uint64) []float32 {
		// The offset changes the alignment in memory.
		parameters := append(make([]float32, rand.IntN(8), 8+program.ParameterCount), program.InitializeParameters(3)...)
		parameters = parameters[len(parameters)-program.ParameterCount:]
		_, err := program.TrainParameters(t.Context(), parameters, examples, SGD{LearningRate: 0.1, BatchSize: 8, EpochCount: 3}, rand.New(rand.NewPCG(seed, 0)))
		require.NoError(t, err)
		return parameters
	}
	expected := trainModel(1)
	for range 8 {
		require.NotEqual(t, expected, trainModel(2))
		require.Equal(t, expected, trainModel(1))
	}
}

func TestBatchOfSeveralPassesHasTheMeanGradientOfItsRows(t *testing.T) {
	const rowCount = 2*maxPassRowCount + 7
	program := mustCompile(t, 20, CrossEntropy, smallNetwork)
	parameters, examples := program.InitializeParameters(1), drawExamples(rand.New(rand.NewPCG(1, 2)), program, rowCount)
	expected := make([]float32, len(parameters))
	for row := range rowCount {
		_, gradient, err := program.ComputeGradient(parameters, Examples{Inputs: getRow(examples.Inputs, row, 20), Targets: examples.Targets[row : row+1]}, nil)
		require.NoError(t, err)
		for i, value := range gradient {
			expected[i] += value / rowCount
		}
	}
	_, actual, err := program.ComputeGradient(parameters, examples, nil)
	require.NoError(t, err)
	require.InDeltaSlice(t, expected, actual, 1e-5)
}

func TestStepsFollowTheGradientOfEachBatch(t *testing.T) {
	program := mustCompile(t, 1, SquaredError, `{"type": "parameter", "shape": [1]}`)
	examples := Examples{Inputs: make([]float32, 3), Targets: []float32{8, 8, 8}}
	for weighsRowsEqually, expected := range map[bool]float32{false: 4 + 2, true: 4 + 1} {
		parameters := []float32{0}
		maxLoss, err := program.TrainParameters(t.Context(), parameters, examples, SGD{0.5, 2, 1, weighsRowsEqually}, rand.New(rand.NewPCG(1, 2)))
		require.NoError(t, err)
		require.Equal(t, []float64{float64(expected), 32}, []float64{float64(parameters[0]), maxLoss})
	}
}

func TestBatchNormOfOneValueUsesTheRunningStatistics(t *testing.T) {
	program := mustCompile(t, 1, SquaredError, `{"type": "batch_norm"}`)
	parameters := []float32{0, 1, 4, 1}
	_, gradient, err := program.ComputeGradient(parameters, Examples{Inputs: []float32{7}, Targets: []float32{0}}, nil)
	require.NoError(t, err)
	require.InDeltaSlice(t, []float32{3, 0, 0, 9}, gradient, 1e-4)
	require.Equal(t, []float32{0, 1, 4, 1}, parameters)
}

func TestCallsReturnOnceTheContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	program, random := mustCompile(t, 20, CrossEntropy, smallNetwork), rand.New(rand.NewPCG(1, 2))
	parameters, examples := program.InitializeParameters(1), drawExamples(random, program, 1)
	_, err := program.TrainParameters(ctx, parameters, examples, SGD{0.1, 1, math.MaxInt32, false}, random)
	require.ErrorIs(t, err, context.Canceled)
	_, err = program.ComputeOutputs(ctx, parameters, examples.Inputs)
	require.ErrorIs(t, err, context.Canceled)
}

func TestParameterMayHaveAnAxisForTheRows(t *testing.T) {
	t.Parallel()
	program, err := Compile(&Graph{Version: 1, InputSize: 4, Layers: []Layer{
		{Type: "reshape", Name: "signal", Shape: []int{2, 2}},
		{Type: "parameter", Name: "positions", Shape: []int{1, 2, 2}},
		{Type: "add", Inputs: []string{"signal", "positions"}},
	}})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 2}, program.Tensors[0].Shape)
	outputs, err := program.ComputeOutputs(t.Context(), []float32{1, 2, 3, 4}, []float32{0, 0, 0, 0, 10, 20, 30, 40})
	require.NoError(t, err)
	require.Equal(t, []float32{1, 2, 3, 4, 11, 22, 33, 44}, outputs)
}
