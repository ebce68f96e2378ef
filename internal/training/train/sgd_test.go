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
			delta, rowCount, err := spec.ComputeDelta(parent, readFields(spec, table), random)
			require.NoError(t, err)
			require.Equal(t, table.CountRows(), rowCount)
			for i, value := range delta {
				parameters[i] += value / float32(len(devices))
			}
		}
	}
	return parameters
}

func computeLoss(spec *Spec, parameters []float32, batch examples) (loss float64) {
	outputs := spec.newNetwork(parameters, batch.inputs.Rows).computeOutputs(batch.inputs)
	for row, target := range batch.targets {
		values := getRow(outputs, row)
		if len(spec.Classes) == 0 {
			loss += float64((values[0] - target) * (values[0] - target) / 2)
			continue
		}
		var total float64
		for _, logit := range values {
			total += math.Exp(float64(logit))
		}
		loss += math.Log(total) - float64(values[int(target)])
	}
	return loss / float64(len(batch.targets))
}

func TestGradientEqualsFiniteDifference(t *testing.T) {
	for _, spec := range []*Spec{{}, {HiddenSize: 5}, {Classes: make([]string, 3)}, {HiddenSize: 5, Classes: make([]string, 3)}} {
		spec.Features = make([]Column, 4)
		random := rand.New(rand.NewPCG(3, 4))
		parameters, batch := make([]float32, spec.countParameters()), examples{newMatrix(3, 4), []float32{0, 2, 1}}
		for _, values := range [][]float32{parameters, batch.inputs.Data} {
			for i := range values {
				values[i] = float32(random.NormFloat64() / 2)
			}
		}
		updated := slices.Clone(parameters)
		spec.newNetwork(updated, 8).applyGradient(batch.inputs, batch.targets, 1)
		for i := range parameters {
			const offset = 1e-3
			above, below := slices.Clone(parameters), slices.Clone(parameters)
			above[i] += offset
			below[i] -= offset
			expected := (computeLoss(spec, above, batch) - computeLoss(spec, below, batch)) / (2 * offset)
			require.InDelta(t, expected, parameters[i]-updated[i], 1e-3, "parameter %d of %+v", i, spec)
		}
	}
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

func TestComputeDeltaRequiresEveryField(t *testing.T) {
	model, spec := buildModel(t, Definition{Architecture: "logistic", Preset: PresetBeats})
	data := readFields(spec, GenerateBeats(1, 0, 1, 8))
	delete(data, "ecg_waveform")
	_, _, err := spec.ComputeDelta(model.Parameters, data, rand.New(rand.NewPCG(1, 2)))
	require.ErrorContains(t, err, `field "ecg_waveform", which is not among the mandated data`)
}

func TestBeatIntervalsAreBoundedLogarithms(t *testing.T) {
	inputs := []float32{100, 0.4, 0.5}
	transformIntervals(inputs)
	require.InDeltaSlice(t, []float64{4, 4 * math.Log(0.8), math.Log(0.5)}, inputs, 1e-6)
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

func BenchmarkComputeDelta(b *testing.B) {
	model, spec := buildModel(b, Definition{Architecture: "mlp", Preset: PresetBeats})
	data, random := readFields(spec, GenerateBeats(1, 0, 1, 32)), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		_, _, err := spec.ComputeDelta(model.Parameters, data, random)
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
