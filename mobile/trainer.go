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
	"sync"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errNoStudyCode = errors.New("the model is not built in, and the session has no Trainer with the study's code")

// Trainer is the app's own code for the models that are not built in. It may be called from several threads, for different studies.
// After an error or without a result, a private study gets zeros, and any other nothing.
type Trainer interface {
	// HasStudyCode reports whether this version of the app can train the study. If not, the phone spends no privacy budget on it.
	HasStudyCode(studyID int64, purpose string) bool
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
// A cell that the terms declare to be missing or implausible is empty.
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
	source    RecordSource
	samples   *samples.Store
	trainer   Trainer
	limits    train.Limits
	builtIn   client.Participant[struct{}]
	ownModels ownModelList
	// termsByStudy has the *protocol.Terms of the latest checkStudy, which precedes each checkRound.
	termsByStudy sync.Map
}

func (c *computations) serveRounds(participant *client.Participant[struct{}], patient protocol.PatientID) {
	train.Device{ReadTable: c.readTable, Seed: rand.Uint64(), HoldoutSalt: patient[:]}.ServeRounds(&c.builtIn)
	participant.ReadColumns, participant.Trainer = c.builtIn.ReadColumns, client.TrainerFunc[struct{}](c.trainModel)
	participant.IsStudyEligible, participant.EvaluateModel, participant.ReadRecords = c.hasEligibleRecord, c.evaluateModel, c.readCells
	participant.CheckStudy, participant.CheckRound, participant.RecordFilter = c.checkStudy, c.checkRound, c.builtIn.RecordFilter
}

func (c *computations) hasStudyCode(study uint32, terms *protocol.Terms) bool {
	return c.trainer != nil && c.trainer.HasStudyCode(int64(study), terms.Purpose)
}

func (c *computations) checkStudy(study uint32, terms *protocol.Terms) error {
	if c.termsByStudy.Store(study, terms); !c.hasStudyCode(study, terms) && c.ownModels.hasStudy(study, terms) {
		return client.MarkAppTooOld(errNoStudyCode)
	}
	if err := c.limits.CheckGraph(terms.ModelGraph); err != nil {
		return client.MarkAppTooOld(err)
	}
	_, err := readAllRecords(c.selectSource(terms), study, listSignedColumns(terms), terms.Criteria)
	return err
}

func (c *computations) checkRound(selection *client.Selection) error {
	metadata, err := selection.ParseModelMetadata()
	if err != nil {
		return err
	}
	if err := c.limits.CheckModel(metadata); !errors.Is(err, train.ErrNoSpec) {
		return err
	}
	// A training round has no definition, and the Participant has checked any other.
	definition, _ := query.ParseDefinition(selection.QueryKind, selection.QueryDefinition, int(selection.ParameterCount))
	stored, _ := c.termsByStudy.Load(selection.Study)
	terms, _ := stored.(*protocol.Terms)
	if _, readsOnlyRecords := definition.(query.RecordDefinition); !readsOnlyRecords && !c.hasStudyCode(selection.Study, terms) {
		c.ownModels.addStudy(selection.Study, terms)
		return fmt.Errorf("%w: %w", client.ErrNotReady, errNoStudyCode)
	}
	if query.NeedsPredictions(definition) {
		return fmt.Errorf("%w: it needs a prediction for each record, which a Trainer cannot give", client.ErrUnsupportedQuery)
	}
	return nil
}

func listSignedColumns(terms *protocol.Terms) (columns []string) {
	for _, field := range terms.Fields {
		columns = append(columns, field.Columns...)
	}
	return columns
}

// hasEligibleRecord decides nothing without a record, because a health store without permission returns none.
func (c *computations) hasEligibleRecord(study uint32, terms *protocol.Terms) (bool, error) {
	records, err := readEligibleRecords(nonemptySource{c.selectSource(terms)}, study, listSignedColumns(terms), terms.Criteria)
	if err != nil {
		return false, fmt.Errorf("%w: %w", client.ErrNotReady, err)
	}
	return records.GetRecordCount() > 0, nil
}

// nonemptySource fails if its RecordSource adds no record.
type nonemptySource struct{ RecordSource }

func (s nonemptySource) ReadRecords(records *Records) error {
	if err := s.RecordSource.ReadRecords(records); err != nil || len(records.cells) > 0 {
		return err
	}
	return client.ErrNotEligible
}

func (c *computations) readRecords(input *train.Task) (*Records, error) {
	return readEligibleRecords(c.selectSource(input.Terms), input.Study, listFieldColumns(input), input.Criteria)
}

func listFieldColumns(input *train.Task) []string {
	return slices.Concat(slices.Collect(maps.Values(input.Columns))...)
}

func (c *computations) readTable(spec *train.Spec, input *train.Task) (*train.Table, error) {
	records, err := readAllRecords(c.selectSource(input.Terms), input.Study, listFieldColumns(input), input.Criteria)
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
	if err := task.records.clearMissingCells(input.Declarations); err != nil {
		return task, err
	}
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
