package train

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readFields(spec *Spec, table *Table) map[string]FieldValues {
	data := map[string]FieldValues{}
	for _, field := range spec.ListFields() {
		data[field] = table.ReadField(field)
	}
	return data
}

// runFedAvg returns the parameters after roundCount rounds in which every device takes part.
func runFedAvg(t *testing.T, spec *Spec, initial []float32, devices []*Table, roundCount int) []float32 {
	parameters, random := slices.Clone(initial), rand.New(rand.NewPCG(1, 2))
	for range roundCount {
		parent := slices.Clone(parameters)
		for _, table := range devices {
			update, err := spec.mustCompile().ComputeUpdate(t.Context(), parent, readFields(spec, table), random)
			require.NoError(t, err)
			require.Equal(t, table.CountRows(), int(update.Weight))
			for i, value := range update.Delta {
				parameters[i] += value / float32(len(devices))
			}
		}
	}
	return parameters
}

func TestFedAvgLearnsSyntheticBeats(t *testing.T) {
	for architecture, parameterCount := range map[string]int{"logistic": 340, "mlp": 9349} {
		model, spec := buildModel(t, Definition{Architecture: architecture, Preset: PresetBeats})
		require.Len(t, model.Parameters, parameterCount)
		evaluator := spec.NewEvaluator(GenerateBeats(1, 1000, 50, 32))
		require.Less(t, evaluator.EvaluateParameters(model.Parameters).F1ByClass["V"], 0.4)
		trained := runFedAvg(t, spec, model.Parameters, GenerateBeats(1, 0, 15, 32).SplitRecords(32), 15)
		require.Greater(t, evaluator.EvaluateParameters(trained).F1ByClass["V"], 0.7, architecture)
	}
}

func TestFedAvgLearnsRegression(t *testing.T) {
	var text strings.Builder
	text.WriteString("a,b,y\n")
	labels := make([]int, 200)
	for i := range labels {
		labels[i] = 500 + 20*(i%13) - i%7*30
		fmt.Fprintf(&text, "%d,%d,%d\n", i%13, i%7*100, labels[i])
	}
	path := writeFile(t, text.String())
	model, spec := buildModel(t, Definition{Architecture: "linear", SampleData: path, Label: "y", LearningRate: 0.1})
	table, err := spec.LoadFile(path)
	require.NoError(t, err)
	evaluator := spec.NewEvaluator(table)
	// The initial model predicts the mean, so its error is the standard deviation. Both are rounded.
	require.InEpsilon(t, spec.Label.Scale, evaluator.EvaluateParameters(model.Parameters).RMSE, 0.02)
	meanSquaredError := 0.0
	for _, label := range labels {
		residual := float64(label) - float64(spec.Label.Mean)
		meanSquaredError += residual * residual / float64(len(labels))
	}
	require.InEpsilon(t, math.Sqrt(meanSquaredError), evaluator.EvaluateParameters(model.Parameters).RMSE, 1e-4)
	name, value := evaluator.EvaluateParameters(runFedAvg(t, spec, model.Parameters, table.SplitRecords(20), 40)).ComputeSummary()
	require.Equal(t, "RMSE", name)
	require.Less(t, value, 0.1)
}

func TestComputeUpdateRequiresEveryField(t *testing.T) {
	model, spec := buildModel(t, Definition{Architecture: "logistic", Preset: PresetBeats})
	data := readFields(spec, GenerateBeats(1, 0, 1, 8))
	delete(data, "ecg_waveform")
	_, err := spec.mustCompile().ComputeUpdate(t.Context(), model.Parameters, data, rand.New(rand.NewPCG(1, 2)))
	require.ErrorContains(t, err, `field "ecg_waveform", which is not among the mandated data`)
}

func TestBeatIntervalsAreBoundedLogarithms(t *testing.T) {
	_, spec := buildModel(t, Definition{Architecture: "logistic", Preset: PresetBeats})
	inputs, err := spec.mustCompile().Preprocessing.ComputeOutputs(t.Context(), nil, append([]float32{100, 0.4, 0.5}, make([]float32, sampleCount)...))
	require.NoError(t, err)
	require.InDeltaSlice(t, []float64{4, 4 * math.Log(0.8), math.Log(0.5)}, inputs[:intervalCount], 1e-6)
}

func TestScoreClasses(t *testing.T) {
	metrics := scoreClasses([]string{"a", "b", "absent"}, []float32{0, 0, 0, 1}, []float32{0, 1, 2, 1})
	require.Equal(t, Metrics{Accuracy: 0.5, F1ByClass: map[string]float64{"a": 0.5, "b": 2.0 / 3}}, metrics)
	_, value := metrics.ComputeSummary()
	require.InDelta(t, 7.0/12, value, 1e-12)
}

func TestSyntheticDeltaIsDenseReproducibleAndConverges(t *testing.T) {
	parameters := make([]float32, 21)
	require.Equal(t, ComputeSyntheticDelta(parameters, 1), ComputeSyntheticDelta(parameters, 1))
	require.NotEqual(t, ComputeSyntheticDelta(parameters, 1), ComputeSyntheticDelta(parameters, 2))
	require.NotContains(t, ComputeSyntheticDelta(parameters, 1), float32(0))
	for seed := range uint64(300) {
		for i, value := range ComputeSyntheticDelta(parameters, seed) {
			parameters[i] += value
		}
	}
	for i, value := range parameters {
		require.InDelta(t, getSyntheticWeight(i), value, 1e-3)
	}
}

func BenchmarkComputeUpdate(b *testing.B) {
	model, spec := buildModel(b, Definition{Architecture: "mlp", Preset: PresetBeats})
	data, random := readFields(spec, GenerateBeats(1, 0, 1, 32)), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		_, err := spec.mustCompile().ComputeUpdate(b.Context(), model.Parameters, data, random)
		require.NoError(b, err)
	}
}

func BenchmarkEvaluate(b *testing.B) {
	model, spec := buildModel(b, Definition{Architecture: "mlp", Preset: PresetBeats})
	evaluator := spec.NewEvaluator(GenerateBeats(1, 0, 500, 100))
	for b.Loop() {
		evaluator.EvaluateParameters(model.Parameters)
	}
}
