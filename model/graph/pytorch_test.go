package graph

import (
	"archive/zip"
	"cmp"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// runTorchScript skips the test unless FEDFENCE_TORCH_PYTHON names an interpreter that has PyTorch and the Python library's dependencies.
func runTorchScript(t testing.TB, arguments ...string) []byte {
	python := os.Getenv("FEDFENCE_TORCH_PYTHON")
	if python == "" {
		t.Skip("set FEDFENCE_TORCH_PYTHON to a Python interpreter with PyTorch")
	}
	command := exec.CommandContext(t.Context(), python, append([]string{"-B"}, arguments...)...)
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH=../../clients/python/src"), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	return output
}

func TestLayersMatchTheStoredResultsOfPyTorch(t *testing.T) {
	t.Parallel()
	// PyTorch has no counterpart of standardize, and its Flatten is exported as reshape.
	expectedTypes := slices.DeleteFunc(ListLayerTypes(), func(name string) bool { return name == "standardize" || name == "flatten" })
	require.Equal(t, expectedTypes, checkVectors(t, "testdata/vectors.zip"))
}

func TestLayersMatchPyTorchOnFurtherGraphs(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "vectors.zip")
	runTorchScript(t, "testdata/generate_vectors.py", path, "1000", "1000")
	checkVectors(t, path)
}

// checkVectors returns the layer types that occur.
func checkVectors(t *testing.T, path string) []string {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	isCovered, maxError := map[string]bool{}, 0.0
	for _, entry := range archive.File {
		file, err := fs.ReadFile(archive, entry.Name)
		require.NoError(t, err)
		model, program, parameters := parseExport(t, file, "")
		for _, layer := range program.Steps {
			isCovered[layer.Type] = true
		}
		t.Run(entry.Name, func(t *testing.T) { maxError = max(maxError, checkVector(t, model, program, parameters)) })
	}
	t.Logf("largest error in %d graphs: %.2g", len(archive.File), maxError)
	return slices.Sorted(maps.Keys(isCovered))
}

// checkVector returns the largest error, which is relative for a value above 1.
func checkVector(t *testing.T, model *tensor.Model, program *Program, parameters []float32) (maxError float64) {
	stored, rest := map[string][]float32{}, model.Parameters
	for _, entry := range model.Tensors {
		stored[entry.Name], rest = rest[:entry.CountValues()], rest[entry.CountValues():]
	}
	compareValues := func(name string, expected, actual []float32) {
		require.Len(t, actual, len(expected), name)
		for i := range expected {
			difference := math.Abs(float64(actual[i]-expected[i])) / max(1, math.Abs(float64(expected[i])))
			require.LessOrEqual(t, difference, 1e-5, "%s[%d] is %v, expected %v, in %s", name, i, actual[i], expected[i], model.Metadata[MetadataKey])
			maxError = max(maxError, difference)
		}
	}
	examples := Examples{stored["expected.inputs"], stored["expected.targets"], stored["expected.weights"]}
	outputs, err := program.ComputeOutputs(t.Context(), parameters, examples.Inputs)
	require.NoError(t, err)
	compareValues("outputs", stored["expected.outputs"], outputs)
	loss, gradient, err := program.ComputeGradient(parameters, examples, nil)
	require.NoError(t, err)
	compareValues("loss", stored["expected.loss"], []float32{float32(loss)})
	for _, entry := range program.Tensors {
		expectedGradient, isTrained := stored["expected.gradient."+entry.Name]
		require.Equal(t, isTrained, entry.Kind == KindWeight, entry.Name)
		if !isTrained {
			expectedGradient = make([]float32, entry.End-entry.Start)
		}
		compareValues("gradient of "+entry.Name, expectedGradient, gradient[entry.Start:entry.End])
		if updated, isStatistic := stored["expected.updated."+entry.Name]; isStatistic {
			compareValues(entry.Name, updated, parameters[entry.Start:entry.End])
		}
	}
	return maxError
}

// BenchmarkStep compares the fastest of 20 steps of SGD with that of PyTorch. Run it with -cpu 1 -benchtime 20x.
func BenchmarkStep(b *testing.B) {
	for _, name := range []string{"logistic/32", "small_mlp/32", "small_cnn/32", "large_mlp/1", "large_mlp/32", "large_mlp/256", "gelu_mlp/32", "residual_cnn/16"} {
		b.Run(name, func(b *testing.B) {
			path, random := filepath.Join(b.TempDir(), "model"), rand.New(rand.NewPCG(1, 2))
			module, batchText, _ := strings.Cut(name, "/")
			torchNanoseconds, err := strconv.ParseFloat(strings.TrimSpace(string(runTorchScript(b, "testdata/time_steps.py", module, batchText, path))), 64)
			require.NoError(b, err)
			file, err := os.ReadFile(path)
			require.NoError(b, err)
			_, program, parameters := parseExport(b, file, CrossEntropy)
			batchSize, _ := strconv.Atoi(batchText)
			examples, fastest := drawExamples(random, program, batchSize), time.Hour
			for b.Loop() {
				start := time.Now()
				_, err := program.TrainParameters(b.Context(), parameters, examples, SGD{1e-6, batchSize, 1, false}, random)
				fastest = min(fastest, time.Since(start))
				require.NoError(b, err)
			}
			b.ReportMetric(float64(fastest), "fastest-ns")
			b.ReportMetric(float64(fastest)/torchNanoseconds, "times-PyTorch")
		})
	}
}

// parseExport takes the loss of a file that names none.
func parseExport(t testing.TB, file []byte, defaultLoss Loss) (*tensor.Model, *Program, []float32) {
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	described, err := ParseGraph(model.Metadata[MetadataKey])
	require.NoError(t, err)
	described.Loss = cmp.Or(Loss(model.Metadata["loss"]), defaultLoss)
	program, err := Compile(described)
	require.NoError(t, err)
	parameters, err := program.ReadParameters(model)
	require.NoError(t, err)
	return model, program, parameters
}
