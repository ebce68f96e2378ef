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
	definition, err := selection.parseQuery()
	if err != nil {
		return nil, err
	}
	return p.newComputation(selection, definition, terms)
}

// parseQuery returns nil in a training round.
func (s *Selection) parseQuery() (definition query.Definition, err error) {
	if s.QueryKind != "" {
		if definition, err = query.ParseDefinition(s.QueryKind, s.QueryDefinition, int(s.ParameterCount)); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnsupportedQuery, err)
		}
	}
	return definition, nil
}

func (p *Participant[F]) newComputation(selection *Selection, definition query.Definition, terms *protocol.Terms) (computation[F], error) {
	if definition == nil {
		return newTraining(p.Trainer, selection), nil
	}
	if err := query.CheckSignedColumns(definition, terms); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotPermitted, err)
	}
	if recorded, ok := definition.(query.RecordDefinition); ok && p.ReadRecords != nil {
		return newRecordQuery(p.readSignedRecords, selection, recorded), nil
	}
	if scored, ok := definition.(query.ScoreDefinition); ok && p.EvaluateModel != nil && (p.ReadRecords != nil || scored.GetKind() != query.KindSubgroups) {
		return p.newEvaluation(selection, scored), nil
	}
	return nil, fmt.Errorf("%w: it is of kind %s, and the participant lacks ReadRecords or EvaluateModel", ErrUnsupportedQuery, selection.QueryKind)
}

// RecordReader returns one cell per record for each of columns, all of which the round's terms list.
// The library applies the criteria. A missing value is empty, and a number has a decimal point and no thousands separators.
type RecordReader[F any] func(ctx context.Context, task *TrainingTask[F], columns []string) (map[string][]string, error)

// ModelEvaluator scores the task's model on the records of its Data that training does not read.
type ModelEvaluator[F any] func(ctx context.Context, task *TrainingTask[F]) (query.Scores, error)

func (r RecordReader[F]) readCells(ctx context.Context, task *TrainingTask[F], columns []string) (map[string][]string, error) {
	cells, err := r(ctx, task, columns)
	if err == nil {
		cells, err = query.ClearMissingCells(cells, task.Declarations)
	}
	if err != nil {
		return nil, fmt.Errorf("read records: %w", err)
	}
	return cells, nil
}

func newRecordQuery[F any](reader RecordReader[F], selection *Selection, definition query.RecordDefinition) computation[F] {
	return func(ctx context.Context, task *TrainingTask[F], _ *tensor.Model) (*protocol.Upload, error) {
		cells, err := reader.readCells(ctx, task, definition.ListColumnNames())
		if err != nil {
			return nil, err
		}
		return encodeAnswer(selection, definition.ComputeValues, cells)
	}
}

func (p *Participant[F]) newEvaluation(selection *Selection, definition query.ScoreDefinition) computation[F] {
	evaluateModel, reader := p.EvaluateModel, RecordReader[F](p.readSignedRecords)
	return func(ctx context.Context, task *TrainingTask[F], _ *tensor.Model) (*protocol.Upload, error) {
		scores, err := evaluateModel(ctx, task)
		if err != nil {
			return nil, fmt.Errorf("evaluate: %w", err)
		}
		if grouped, isGrouped := definition.(*query.Subgroups); isGrouped && scores.SplitByColumn == nil {
			cells, err := reader.readCells(ctx, task, grouped.ListColumnNames())
			if err != nil {
				return nil, err
			}
			scores = grouped.AssignScores(scores, cells[grouped.By.Name])
		}
		return encodeAnswer(selection, definition.ComputeValues, scores)
	}
}

func encodeAnswer[Input any](selection *Selection, computeValues func(Input) ([]float64, error), input Input) (*protocol.Upload, error) {
	values, err := computeValues(input)
	if err != nil {
		return nil, err
	}
	payload, err := selection.newRounder(encodingPass).EncodeQueryValues(values, selection.Charge > 0)
	if err != nil {
		return nil, err
	}
	return selection.NewUpload(1, payload), nil
}
