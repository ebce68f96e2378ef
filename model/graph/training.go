package graph

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/graph/internal/matrix"
)

// Examples are the rows that a model is trained on.
type Examples struct {
	// Inputs has InputSize values per row, and Targets GetTargetSize values.
	Inputs, Targets []float32
	// Weights, unless nil, multiply each row's loss.
	Weights []float32
}

// SGD holds the hyperparameters of stochastic gradient descent, without momentum.
type SGD struct {
	LearningRate          float32
	BatchSize, EpochCount int
	// WeighsRowsEqually shortens the step of an epoch's partial last batch, in proportion to its rows.
	WeighsRowsEqually bool
}

// countRows validates examples.
func (p *Program) countRows(examples Examples) (int, error) {
	rowCount := len(examples.Inputs) / p.InputSize
	switch {
	case p.Loss == "":
		return 0, errors.New("graph has no loss")
	case rowCount == 0 || len(examples.Inputs)%p.InputSize != 0:
		return 0, fmt.Errorf("inputs has %d values, expected a positive multiple of %d", len(examples.Inputs), p.InputSize)
	case len(examples.Targets) != rowCount*p.GetTargetSize() || examples.Weights != nil && len(examples.Weights) != rowCount:
		return 0, fmt.Errorf("%d rows have %d targets and %d weights, expected %d targets per row", rowCount, len(examples.Targets), len(examples.Weights), p.GetTargetSize())
	}
	return rowCount, p.validateTargets(examples.Targets)
}

// computeBatchGradient sets r.gradient to that of the mean loss of some rows, and returns their mean and largest unweighted loss.
func (r *runner) computeBatchGradient(ctx context.Context, examples Examples, batch []int) (meanLoss, maxLoss float64, err error) {
	p, targetSize := r.program, r.program.GetTargetSize()
	clear(r.gradient)
	for rows := range slices.Chunk(batch, r.maxRowCount) {
		if err := ctx.Err(); err != nil {
			return 0, 0, err
		}
		for i, row := range rows {
			copy(getRow(r.input, i, p.InputSize), getRow(examples.Inputs, row, p.InputSize))
		}
		outputs := r.runForward(len(rows))
		gradients := r.outputGradients[len(r.calls)]
		if gradients == nil {
			gradients = r.unusedGradients
		}
		for i, row := range rows {
			factor := 1 / float64(len(batch))
			if examples.Weights != nil {
				factor *= float64(examples.Weights[row])
			}
			loss := p.computeLoss(getRow(outputs, i, p.OutputSize), getRow(examples.Targets, row, targetSize), getRow(gradients, i, p.OutputSize), factor)
			meanLoss, maxLoss = meanLoss+loss/float64(len(batch)), max(maxLoss, loss)
		}
		r.runBackward()
	}
	return meanLoss, maxLoss, nil
}

func getRow(values []float32, index, size int) []float32 { return values[index*size:][:size] }

// ComputeGradient returns the mean loss of one batch, and the gradient of its weighted mean, which is 0 outside the tensors of KindWeight.
// Like a pass of training, it updates the running statistics in parameters. A nil random turns dropout off.
func (p *Program) ComputeGradient(parameters []float32, examples Examples, random *rand.Rand) (loss float64, gradient []float32, err error) {
	rowCount, err := p.countRows(examples)
	if err != nil {
		return 0, nil, err
	}
	r, err := p.newRunner(parameters, rowCount, true)
	if err != nil {
		return 0, nil, err
	}
	defer r.releaseMemory()
	batch := make([]int, rowCount)
	for i := range batch {
		batch[i] = i
	}
	r.random = random
	loss, _, err = r.computeBatchGradient(context.Background(), examples, batch)
	return loss, slices.Clone(r.gradient), err
}

// TrainParameters updates parameters in place, and returns the largest loss of any row. random orders each epoch's
// rows, and drives dropout. After ctx ends, it returns within about 10⁹ operations, or with batch_norm within one batch.
func (p *Program) TrainParameters(ctx context.Context, parameters []float32, examples Examples, sgd SGD, random *rand.Rand) (maxLoss float64, err error) {
	rowCount, err := p.countRows(examples)
	if err != nil {
		return 0, err
	}
	if sgd.BatchSize < 1 {
		return 0, fmt.Errorf("batch size is %d, expected at least 1", sgd.BatchSize)
	}
	batchSize := min(sgd.BatchSize, rowCount)
	r, err := p.newRunner(parameters, batchSize, true)
	if err != nil {
		return 0, err
	}
	defer r.releaseMemory()
	r.random = random
	for range sgd.EpochCount {
		for batch := range slices.Chunk(random.Perm(rowCount), batchSize) {
			_, batchMaxLoss, err := r.computeBatchGradient(ctx, examples, batch)
			if err != nil {
				return 0, err
			}
			learningRate := sgd.LearningRate
			if maxLoss = max(maxLoss, batchMaxLoss); sgd.WeighsRowsEqually {
				learningRate *= float32(len(batch)) / float32(batchSize)
			}
			matrix.AddScaled(parameters, -learningRate, r.gradient)
		}
	}
	return maxLoss, nil
}
