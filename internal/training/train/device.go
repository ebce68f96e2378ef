package train

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/graph"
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
	// Network, unless nil, is the result of CompileTask for every task that the device gets.
	Network *Network
	// Cache is optional.
	Cache *ExampleCache
}

// ServeRounds makes d answer the participant's rounds of every kind.
func (d Device) ServeRounds(participant *client.Participant[struct{}]) {
	participant.ReadColumns = func(protocol.Field) (struct{}, error) { return struct{}{}, nil }
	participant.RecordFilter = new(consent.RecordFilter)
	participant.Trainer = client.TrainerFunc[struct{}](d.trainModel)
	participant.EvaluateModel, participant.ReadRecords = d.evaluateModel, d.readRecords
}

// CompileTask returns the built-in model of a task, with the round's learning rate. It fails unless the terms list every column of the model.
func CompileTask(task *Task) (*Network, error) {
	spec, err := DecodeSpec(task.Metadata)
	if err != nil {
		return nil, err
	}
	spec.LearningRate = cmp.Or(float32(task.LearningRate), spec.LearningRate)
	network := spec.WithDeclarations(task.Declarations).mustCompile()
	return network, cmp.Or(network.checkParameterCount(task.Parameters), spec.CheckSignedColumns(task.Columns))
}

func (d Device) loadData(task *Task) (network *Network, table *Table, err error) {
	if network = d.Network; network == nil {
		if network, err = CompileTask(task); err != nil {
			return nil, nil, err
		}
	}
	table, err = d.ReadTable(network.spec, task)
	return network, table, err
}

// selectHoldout holds out all of a patient's rows or none if they come from samples. Such rows move with
// the date, and the segments of one recording are alike, so a held-out row would share samples with a training row.
func (d Device) selectHoldout(table *Table, task *Task, share float64, isHeldOut bool) *Table {
	if share == 0 || d.HoldoutSalt == nil || task.Terms == nil || !task.Terms.HasSamples() {
		return table.selectHoldout(share, d.HoldoutSalt, isHeldOut)
	} else if (newTable(nil).computeHoldoutDraw(0, d.HoldoutSalt) < share) == isHeldOut {
		return table
	}
	return table.selectRows(nil)
}

func (d Device) trainModel(ctx context.Context, task *Task) (client.Update, error) {
	network, table, err := d.loadData(task)
	if err != nil {
		return client.Update{}, err
	}
	examples, err := d.loadExamples(ctx, network, table, task)
	if err != nil || len(examples.Inputs) == 0 {
		return client.Update{}, err
	}
	return network.trainExamples(ctx, task.Parameters, examples, rand.New(rand.NewPCG(d.Seed, uint64(task.Study)<<32+task.Round)))
}

// ExampleCache keeps the preprocessed training rows of one device, whose table must not change. Its zero value is empty.
type ExampleCache struct {
	entry atomic.Pointer[cachedExamples]
}

type cachedExamples struct {
	graph.Examples
	// specText and statisticsText are the metadata from which DecodeSpec derives the preprocessing.
	specText, statisticsText string
}

func (d Device) loadExamples(ctx context.Context, network *Network, table *Table, task *Task) (examples graph.Examples, err error) {
	specText, statisticsText := task.Metadata[specMetadataKey], task.Metadata[tensor.PersistentResultKey]
	if d.Cache != nil {
		if cached := d.Cache.entry.Load(); cached != nil && cached.specText == specText && cached.statisticsText == statisticsText {
			return cached.Examples, nil
		}
	}
	if table = d.selectHoldout(table, task, network.spec.HoldoutShare, false); table.CountRows() > 0 {
		data := make(map[string]FieldValues)
		for field := range task.Columns {
			data[field] = table.ReadField(field)
		}
		examples, err = network.readExamples(ctx, data)
	}
	if d.Cache != nil && err == nil {
		d.Cache.entry.Store(&cachedExamples{examples, specText, statisticsText})
	}
	return examples, err
}

func (d Device) evaluateModel(ctx context.Context, task *Task) (query.Scores, error) {
	network, table, err := d.loadData(task)
	if err != nil {
		return query.Scores{}, err
	}
	table = d.selectHoldout(table, task, network.spec.HoldoutShare, true)
	metrics, err := network.newEvaluator(table).evaluateParameters(ctx, task.Parameters)
	metrics.Scores.SplitByColumn = func(name string) (map[string]query.Scores, error) {
		return network.scoreByCell(ctx, table, task.Parameters, name)
	}
	return metrics.Scores, err
}

// scoreByCell returns the scores of the rows with each distinct cell of a column.
func (n *Network) scoreByCell(ctx context.Context, table *Table, parameters []float32, name string) (map[string]query.Scores, error) {
	cellsByColumn, err := n.spec.formatCells(table, []string{name})
	if err != nil {
		return nil, err
	}
	rowsByCell, scoresByCell := map[string][]int{}, map[string]query.Scores{}
	for row, cell := range cellsByColumn[name] {
		rowsByCell[cell] = append(rowsByCell[cell], row)
	}
	for cell, rows := range rowsByCell {
		metrics, err := n.newEvaluator(table.selectRows(rows)).evaluateParameters(ctx, parameters)
		if err != nil {
			return nil, err
		}
		scoresByCell[cell] = metrics.Scores
	}
	return scoresByCell, nil
}

func (d Device) readRecords(_ context.Context, task *Task, columns []string) (map[string][]string, error) {
	network, table, err := d.loadData(task)
	if err != nil {
		return nil, err
	}
	if task.Metadata[tensor.PersistentQueryKey] != "" {
		table = d.selectHoldout(table, task, network.spec.HoldoutShare, false)
	}
	return network.spec.formatCells(table, columns)
}
