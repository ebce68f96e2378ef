package mobile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Trainer is the app's own code for the models that are not built in. It may be called from several threads, for different studies.
// After an error or without a result, a private study gets zeros, and any other nothing.
type Trainer interface {
	// TrainModel trains on the task's records, and calls its SetUpdate.
	TrainModel(task *Task) error
	// EvaluateModel scores the model on the records that TrainModel does not read, and calls the task's SetMetric for each metric.
	EvaluateModel(task *Task) error
}

// Task is the input and the result of one call of a Trainer.
type Task struct {
	ctx     context.Context
	input   *train.Task
	records *Records
	update  client.Update
	scores  query.Scores
}

// GetRecords returns the eligible records, with the columns of the round's data fields.
func (t *Task) GetRecords() *Records { return t.records }

// GetModel returns the model as a safetensors file.
func (t *Task) GetModel() []byte { return t.input.Model }

// GetParameters returns the values of all tensors in file order, as little-endian float32.
func (t *Task) GetParameters() ([]byte, error) {
	return binary.Append(nil, binary.LittleEndian, t.input.Parameters)
}

// GetMetadata returns a value of the model's metadata, or "".
func (t *Task) GetMetadata(key string) string { return t.input.Metadata[key] }

// GetLearningRate returns the study's learning rate, or 0 if the trainer chooses.
func (t *Task) GetLearningRate() float64 { return t.input.LearningRate }

// IsCanceled reports that the trainer must return: the time is over, the session was canceled, or the patient has revoked.
func (t *Task) IsCanceled() bool { return t.ctx.Err() != nil }

// SetUpdate takes the trained parameters in the form of GetParameters, and the number of records that were used.
func (t *Task) SetUpdate(parameters []byte, recordCount int) error {
	trained := make([]float32, len(t.input.Parameters))
	if size, err := binary.Decode(parameters, binary.LittleEndian, trained); err != nil || size != len(parameters) || recordCount < 1 {
		return fmt.Errorf("parameters has %d bytes and recordCount is %d, expected %d bytes and at least 1", len(parameters), recordCount, 4*len(trained))
	}
	t.update = client.Update{Parameters: trained, Weight: uint32(min(recordCount, math.MaxInt32))}
	return nil
}

// SetMetric takes the mean of a metric, such as "loss", over recordCount records. That count is the same for all metrics.
func (t *Task) SetMetric(name string, mean float64, recordCount int) {
	t.scores.Metrics[name], t.scores.RecordCount = mean, recordCount
}

// computations answers each kind of round from the app's records.
type computations struct {
	source  RecordSource
	trainer Trainer
	builtIn client.Participant[struct{}]
}

func (c *computations) serveRounds(participant *client.Participant[struct{}], patient protocol.PatientID) {
	train.Device{ReadTable: c.readTable, Seed: rand.Uint64(), HoldoutSalt: patient[:]}.ServeRounds(&c.builtIn)
	participant.ReadColumns, participant.Trainer = c.builtIn.ReadColumns, client.TrainerFunc[struct{}](c.trainModel)
	participant.IsStudyEligible, participant.EvaluateModel, participant.ReadRecords = c.hasEligibleRecord, c.evaluateModel, c.readCells
	participant.CheckRound = c.checkRound
}

func (c *computations) checkRound(selection *client.Selection) error {
	metadata, err := selection.ParseModelMetadata()
	if err != nil {
		return err
	}
	if _, err := train.DecodeSpec(metadata); !errors.Is(err, train.ErrNoSpec) {
		return err
	}
	// A training round has no definition, and the Participant has checked any other.
	definition, _ := query.ParseDefinition(selection.QueryKind, selection.QueryDefinition, int(selection.ParameterCount))
	if _, isStatistics := definition.(*query.Statistics); c.trainer == nil && !isStatistics {
		return errors.New("the model is not built in, and the session has no Trainer")
	}
	if evaluation, ok := definition.(*query.Evaluation); ok && evaluation.IsDetailed && len(evaluation.Classes) > 0 {
		return fmt.Errorf("%w: it needs a prediction for each record, which a Trainer cannot give", client.ErrUnsupportedQuery)
	}
	return nil
}

func (c *computations) hasEligibleRecord(study uint32, terms *protocol.Terms) (bool, error) {
	var columns []string
	for _, field := range terms.Fields {
		columns = append(columns, field.Columns...)
	}
	records, err := readEligibleRecords(c.source, study, columns, terms.Criteria)
	return err == nil && records.GetRecordCount() > 0, err
}

func (c *computations) readRecords(input *train.Task) (*Records, error) {
	return readEligibleRecords(c.source, input.Study, listFieldColumns(input), input.Criteria)
}

func listFieldColumns(input *train.Task) []string {
	return slices.Concat(slices.Collect(maps.Values(input.Columns))...)
}

func (c *computations) readTable(spec *train.Spec, input *train.Task) (*train.Table, error) {
	records, err := readAllRecords(c.source, input.Study, listFieldColumns(input), input.Criteria)
	if err != nil {
		return nil, err
	}
	return spec.LoadRecords(records.columns, records.listRecords(), input.Criteria)
}

func isBuiltIn(input *train.Task) bool {
	_, err := train.DecodeSpec(input.Metadata)
	return !errors.Is(err, train.ErrNoSpec)
}

func (c *computations) callTrainer(ctx context.Context, input *train.Task, call func(Trainer, *Task) error) (task *Task, err error) {
	task = &Task{ctx: ctx, input: input, scores: query.Scores{Metrics: map[string]float64{}}}
	if task.records, err = c.readRecords(input); err != nil {
		return task, err
	}
	// The patient permitted a criterion's column for training only if a data field lists it.
	task.records = task.records.selectColumns(listFieldColumns(input))
	return task, call(c.trainer, task)
}

func (c *computations) trainModel(ctx context.Context, input *train.Task) (client.Update, error) {
	if isBuiltIn(input) {
		return c.builtIn.Trainer.Train(ctx, input)
	}
	task, err := c.callTrainer(ctx, input, Trainer.TrainModel)
	return task.update, err
}

func (c *computations) evaluateModel(ctx context.Context, input *train.Task) (query.Scores, error) {
	if isBuiltIn(input) {
		return c.builtIn.EvaluateModel(ctx, input)
	}
	task, err := c.callTrainer(ctx, input, Trainer.EvaluateModel)
	return task.scores, err
}

func (c *computations) readCells(ctx context.Context, input *train.Task, columns []string) (map[string][]string, error) {
	if isBuiltIn(input) {
		return c.builtIn.ReadRecords(ctx, input, columns)
	}
	records, err := c.readRecords(input)
	if err != nil {
		return nil, err
	}
	cellsByColumn := map[string][]string{}
	for i, cell := range records.cells {
		name := records.columns[i%len(records.columns)]
		cellsByColumn[name] = append(cellsByColumn[name], cell)
	}
	return cellsByColumn, nil
}
