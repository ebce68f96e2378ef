package train

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/optimize"

	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// The pooled fit of a model that is not linear is Adam with a rate that falls to 0.
const (
	pooledEpochCount, minPooledStepCount, pooledBatchSize = 10, 500, 128
	pooledLearningRate, pooledBeta1, pooledBeta2          = 0.01, 0.9, 0.999
	maxPooledIterationCount                               = 200
)

// SplitHoldout returns the rows of a loaded file that simulated devices train on, and those that they evaluate on.
func (s *Spec) SplitHoldout(table *Table) (training, heldOut *Table) {
	return table.selectHoldout(s.HoldoutShare, nil, false), table.selectHoldout(s.HoldoutShare, nil, true)
}

// FitPooled returns the file of initial after central training on table, without clipping or noise.
// A linear model gets its maximum-likelihood coefficients.
func FitPooled(ctx context.Context, initial *tensor.Model, table *Table) ([]byte, error) {
	spec, err := ParseSpec(initial)
	if err != nil {
		return nil, err
	}
	evaluator, parameters := spec.NewEvaluator(table), slices.Clone(initial.Parameters)
	program, fit := evaluator.network.Program, fitWithAdam
	if spec.isLinear() {
		fit = fitWithLBFGS
	}
	examples := graph.Examples{Inputs: evaluator.examples.Inputs, Targets: evaluator.examples.Targets}
	if err := fit(ctx, program, parameters[:program.ParameterCount], examples); err != nil {
		return nil, err
	}
	return spec.EncodeModel(parameters, initial.Metadata)
}

func fitWithLBFGS(ctx context.Context, program *graph.Program, parameters []float32, examples graph.Examples) (err error) {
	var loss float64
	var point []float64
	var gradient []float32
	setParameters := func(values []float64) {
		for i, value := range values {
			parameters[i] = float32(value)
		}
	}
	computeLoss := func(values []float64) float64 {
		if !slices.Equal(values, point) {
			point = slices.Clone(values)
			setParameters(values)
			loss, gradient, err = program.ComputeGradient(parameters, examples, nil)
		}
		return loss
	}
	result, _ := optimize.Minimize(optimize.Problem{
		Func: computeLoss,
		Grad: func(output, values []float64) {
			computeLoss(values)
			for i, value := range gradient {
				output[i] = float64(value)
			}
		},
		Status: func() (optimize.Status, error) { return optimize.NotTerminated, ctx.Err() },
	}, make([]float64, len(parameters)), &optimize.Settings{MajorIterations: maxPooledIterationCount, GradientThreshold: 1e-7}, new(optimize.LBFGS))
	// The line search reports a failure once it reaches the precision of float32. The result has the best point.
	if err != nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	setParameters(result.X)
	return nil
}

func fitWithAdam(ctx context.Context, program *graph.Program, parameters []float32, examples graph.Examples) error {
	rowCount, targetSize := len(examples.Inputs)/program.InputSize, program.GetTargetSize()
	stepCount, random := max(minPooledStepCount, pooledEpochCount*rowCount/pooledBatchSize), rand.New(rand.NewPCG(0, 0))
	means, variances := make([]float64, len(parameters)), make([]float64, len(parameters))
	var batch graph.Examples
	for step := range stepCount {
		batch.Inputs, batch.Targets = batch.Inputs[:0], batch.Targets[:0]
		for range pooledBatchSize {
			row := random.IntN(rowCount)
			batch.Inputs = append(batch.Inputs, examples.Inputs[row*program.InputSize:][:program.InputSize]...)
			batch.Targets = append(batch.Targets, examples.Targets[row*targetSize:][:targetSize]...)
		}
		_, gradient, err := program.ComputeGradient(parameters, batch, random)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		biasCorrection := math.Sqrt(1-math.Pow(pooledBeta2, float64(step+1))) / (1 - math.Pow(pooledBeta1, float64(step+1)))
		rate := pooledLearningRate * biasCorrection * (1 - float64(step)/float64(stepCount))
		for i, value := range gradient {
			means[i] += (1 - pooledBeta1) * (float64(value) - means[i])
			variances[i] += (1 - pooledBeta2) * (float64(value*value) - variances[i])
			parameters[i] -= float32(rate * means[i] / (math.Sqrt(variances[i]) + 1e-8))
		}
	}
	return nil
}
