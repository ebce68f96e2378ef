package train

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// examples are the inputs and targets of a network, a row each.
type examples struct {
	inputs matrix
	// targets are class indexes, or standardized values for regression.
	targets []float32
}

// buildExamples takes the values of the features, followed by those of the label.
func (s *Spec) buildExamples(columns [][]float32) examples {
	labels := columns[len(s.Features)]
	result := examples{inputs: newMatrix(len(labels), len(s.Features)), targets: make([]float32, len(labels))}
	for row, label := range labels {
		inputs := getRow(result.inputs, row)
		for i := range inputs {
			inputs[i] = columns[i][row]
		}
		if s.Preset == PresetBeats {
			transformIntervals(inputs)
		}
		for i, feature := range s.Features {
			inputs[i] = feature.standardizeValue(inputs[i])
		}
		result.targets[row] = s.Label.standardizeValue(label)
	}
	return result
}

// ComputeDelta trains a copy of parameters on data, which maps field names to
// the values of one Table. It returns the change of the parameters and the
// number of rows. It fails if data lacks a field that the model reads.
func (s *Spec) ComputeDelta(parameters []float32, data map[string]FieldValues, random *rand.Rand) (delta []float32, rowCount int, err error) {
	if err := s.checkParameterCount(parameters); err != nil {
		return nil, 0, err
	}
	var columns [][]float32
	for _, column := range s.listColumns() {
		values, ok := data[column.Field][column.Name]
		if !ok {
			return nil, 0, fmt.Errorf("model reads column %q of field %q, which is not among the mandated data", column.Name, column.Field)
		}
		columns = append(columns, values)
	}
	all := s.buildExamples(columns)
	delta = slices.Clone(parameters)
	batchSize := min(s.BatchSize, len(all.targets))
	network := s.newNetwork(delta, batchSize)
	batch := examples{inputs: newMatrix(batchSize, len(s.Features)), targets: make([]float32, batchSize)}
	for range s.EpochCount {
		for rows := range slices.Chunk(random.Perm(len(all.targets)), s.BatchSize) {
			for i, row := range rows {
				copy(getRow(batch.inputs, i), getRow(all.inputs, row))
				batch.targets[i] = all.targets[row]
			}
			network.applyGradient(sliceRows(batch.inputs, 0, len(rows)), batch.targets[:len(rows)], s.LearningRate)
		}
	}
	for i, parameter := range parameters {
		delta[i] -= parameter
	}
	return delta, len(all.targets), nil
}

// ComputeSyntheticDelta returns a dense SGD update for a model of any size and
// architecture. It treats parameters as the weights of a linear regression, and
// trains on a few random rows that a fixed weight vector labels. The result
// depends only on its arguments, on every platform.
func ComputeSyntheticDelta(parameters []float32, seed uint64) []float32 {
	const rowCount = 4
	random := rand.NewPCG(seed, 0)
	delta, inputs := make([]float32, len(parameters)), make([]float32, len(parameters))
	// With inputs in (-1, 1), this rate never overshoots the label.
	learningRate := 1 / float32(len(parameters))
	for range rowCount {
		var residual float32
		for i, parameter := range parameters {
			inputs[i] = float32(int32(random.Uint64())) / (1 << 31)
			residual += float32((parameter + delta[i] - getSyntheticWeight(i)) * inputs[i])
		}
		for i, input := range inputs {
			delta[i] -= float32(learningRate * residual * input)
		}
	}
	return delta
}

func getSyntheticWeight(index int) float32 { return float32(2*(index%8)-7) / 16 }
