package train

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Task carries no data, because only the model says how to encode the signed columns.
type Task = client.TrainingTask[struct{}]

// Device trains and evaluates built-in models, and computes statistics, on one patient's table.
type Device struct {
	// ReadTable returns the eligible rows. It is called only if the round's terms list every column of the Spec.
	ReadTable func(*Spec, *Task) (*Table, error)
	// HoldoutSalt must differ between patients, and never change. It may be nil only for a table whose rows never move.
	HoldoutSalt []byte
	// Seed orders the training rows, together with the study and the round.
	Seed uint64
}

// ServeRounds makes d answer the participant's rounds of every kind.
func (d Device) ServeRounds(participant *client.Participant[struct{}]) {
	participant.ReadColumns = func(protocol.Field) (struct{}, error) { return struct{}{}, nil }
	participant.Trainer = client.TrainerFunc[struct{}](d.trainModel)
	participant.EvaluateModel, participant.ReadRecords = d.evaluateModel, d.readRecords
}

func (d Device) loadData(task *Task) (*Spec, *Table, error) {
	spec, err := DecodeSpec(task.Metadata)
	if err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(spec.checkParameterCount(task.Parameters), spec.CheckSignedColumns(task.Columns)); err != nil {
		return nil, nil, err
	}
	table, err := d.ReadTable(spec, task)
	return spec, table, err
}

func (d Device) trainModel(_ context.Context, task *Task) (client.Update, error) {
	spec, table, err := d.loadData(task)
	if err != nil {
		return client.Update{}, err
	}
	if table = table.selectHoldout(spec.HoldoutShare, d.HoldoutSalt, false); table.CountRows() == 0 {
		return client.Update{}, nil
	}
	data := make(map[string]FieldValues)
	for field := range task.Columns {
		data[field] = table.ReadField(field)
	}
	spec.LearningRate = cmp.Or(float32(task.LearningRate), spec.LearningRate)
	delta, rowCount, err := spec.ComputeDelta(task.Parameters, data, rand.New(rand.NewPCG(d.Seed, uint64(task.Study)<<32+task.Round)))
	return client.Update{Delta: delta, Weight: uint32(rowCount)}, err
}

func (d Device) evaluateModel(_ context.Context, task *Task) (query.Scores, error) {
	spec, table, err := d.loadData(task)
	if err != nil {
		return query.Scores{}, err
	}
	return spec.NewEvaluator(table.selectHoldout(spec.HoldoutShare, d.HoldoutSalt, true)).EvaluateParameters(task.Parameters).Scores, nil
}

func (d Device) readRecords(_ context.Context, task *Task, columns []string) (map[string][]string, error) {
	spec, table, err := d.loadData(task)
	if err != nil {
		return nil, err
	}
	if task.Metadata[tensor.PersistentQueryKey] != "" {
		table = table.selectHoldout(spec.HoldoutShare, d.HoldoutSalt, false)
	}
	return spec.formatCells(table, columns)
}
