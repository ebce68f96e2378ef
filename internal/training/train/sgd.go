package train

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/model/graph"
)

// ComputeUpdate trains a copy of parameters on data, which maps field names to the values
// of one Table with at least one row. It fails if data lacks a field that the model reads.
func (n *Network) ComputeUpdate(ctx context.Context, parameters []float32, data map[string]FieldValues, random *rand.Rand) (client.Update, error) {
	examples, err := n.readExamples(ctx, data)
	if err != nil {
		return client.Update{}, err
	}
	return n.trainExamples(ctx, parameters, examples, random)
}

func (n *Network) readExamples(ctx context.Context, data map[string]FieldValues) (graph.Examples, error) {
	var columns [][]float32
	for _, column := range n.spec.listColumns() {
		values, ok := data[column.Field][column.Name]
		if !ok {
			return graph.Examples{}, fmt.Errorf("model reads column %q of field %q, which is not among the mandated data", column.Name, column.Field)
		}
		columns = append(columns, values)
	}
	return n.buildExamples(ctx, columns)
}

func (n *Network) trainExamples(ctx context.Context, parameters []float32, examples graph.Examples, random *rand.Rand) (client.Update, error) {
	s := n.spec
	if err := n.checkParameterCount(parameters); err != nil {
		return client.Update{}, err
	}
	if s.NormalizesResiduals && examples.Weights != nil {
		outputs, err := n.Program.ComputeOutputs(ctx, parameters[:n.Program.ParameterCount], examples.Inputs)
		if err != nil {
			return client.Update{}, err
		}
		examples.Weights = slices.Clone(examples.Weights)
		for row := range examples.Weights {
			examples.Weights[row] /= float32(slices.Max(graph.ComputeProbabilities(outputs[row*n.Program.OutputSize:][:n.Program.OutputSize])))
		}
	}
	delta, rowCount := slices.Clone(parameters), len(examples.Inputs)/n.Program.InputSize
	sgd := graph.SGD{LearningRate: s.LearningRate, BatchSize: s.BatchSize, EpochCount: s.EpochCount, WeighsRowsEqually: s.WeighsRowsEqually}
	maxLoss, err := n.Program.TrainParameters(ctx, delta[:n.Program.ParameterCount], examples, sgd, random)
	if err != nil {
		return client.Update{}, err
	}
	var trained []float32
	// A delta in float32 loses a running variance that is far below its parent's. A private update cannot express such a change anyway.
	if s.RowScale == nil && slices.ContainsFunc(n.Program.Tensors, func(t graph.Tensor) bool { return t.Kind == graph.KindVariance }) {
		trained = slices.Clone(delta)
	}
	for i, parameter := range parameters {
		delta[i] -= parameter
	}
	if s.RowScale != nil {
		// The loss exceeds ln 2 if the model gives a row's outcome a probability below one half.
		n.applyRowScale(delta, parameters[len(parameters)-1], rowCount, float32(maxLoss) > math.Ln2 || len(s.Classes) == 0)
	}
	if s.WeighsRowsEqually {
		rowCount = min(rowCount, s.BatchSize)
	}
	return client.Update{Delta: delta, Parameters: trained, Weight: uint32(rowCount)}, nil
}
