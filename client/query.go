package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrUnsupportedQuery means that a Participant skipped a round, because it does not know or cannot answer its query.
var ErrUnsupportedQuery = errors.New("device cannot answer the round's query")

// chooseComputation decides without patient data, so a device that declines reveals nothing and spends no budget.
func (p *Participant[F]) chooseComputation(selection *Selection, terms *protocol.Terms) (computation[F], error) {
	if selection.QueryKind == "" {
		return newTraining(p.Trainer, selection), nil
	}
	definition, err := query.ParseDefinition(selection.QueryKind, selection.QueryDefinition, int(selection.ParameterCount))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupportedQuery, err)
	}
	if statistics, ok := definition.(*query.Statistics); ok && p.ReadRecords != nil {
		if err := statistics.CheckSignedColumns(terms); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotPermitted, err)
		}
		return newStatistics(p.ReadRecords, selection, statistics), nil
	}
	if evaluation, ok := definition.(*query.Evaluation); ok && p.EvaluateModel != nil {
		return newEvaluation(p.EvaluateModel, selection, evaluation), nil
	}
	return nil, fmt.Errorf("%w: it is of kind %s, and the participant lacks ReadRecords or EvaluateModel", ErrUnsupportedQuery, selection.QueryKind)
}

// RecordReader returns one cell per eligible record for each of columns, all of which the round's
// terms list. A missing value is empty, and a number has a decimal point and no thousands separators.
type RecordReader[F any] func(ctx context.Context, task *TrainingTask[F], columns []string) (map[string][]string, error)

// ModelEvaluator scores the task's model on the eligible records that training does not read.
type ModelEvaluator[F any] func(ctx context.Context, task *TrainingTask[F]) (query.Scores, error)

func newStatistics[F any](readRecords RecordReader[F], selection *Selection, statistics *query.Statistics) computation[F] {
	return func(ctx context.Context, task *TrainingTask[F], _ *tensor.Model) (*protocol.Upload, error) {
		cells, err := readRecords(ctx, task, statistics.ListColumnNames())
		if err != nil {
			return nil, fmt.Errorf("read records: %w", err)
		}
		return encodeAnswer(selection, statistics.ComputeValues, cells)
	}
}

func newEvaluation[F any](evaluateModel ModelEvaluator[F], selection *Selection, evaluation *query.Evaluation) computation[F] {
	return func(ctx context.Context, task *TrainingTask[F], _ *tensor.Model) (*protocol.Upload, error) {
		scores, err := evaluateModel(ctx, task)
		if err != nil {
			return nil, fmt.Errorf("evaluate: %w", err)
		}
		return encodeAnswer(selection, evaluation.ComputeValues, scores)
	}
}

func encodeAnswer[Input any](selection *Selection, computeValues func(Input) ([]float64, error), input Input) (*protocol.Upload, error) {
	values, err := computeValues(input)
	if err != nil {
		return nil, err
	}
	payload, err := tensor.EncodeQueryValues(values, selection.Charge > 0)
	if err != nil {
		return nil, err
	}
	return selection.NewUpload(1, payload), nil
}
