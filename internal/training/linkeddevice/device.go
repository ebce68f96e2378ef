// Package linkeddevice runs one device of a patient who signs in the portal. It
// trains the built-in model of every study for which the patient grants it a mandate.
package linkeddevice

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	syncTimeout        = 2 * time.Minute
	syntheticBeatCount = 32
)

// Config holds the parameters of RunTraining.
type Config struct {
	Pairing protocol.Pairing
	Key     protocol.Signer
	// DataPath is a CSV file, which is read in each round. Empty selects synthetic ECG beats.
	DataPath     string
	SyncInterval time.Duration
	// SpendingStore, if set, keeps the spent privacy budget across restarts.
	SpendingStore client.SpendingStore
	// Report receives one line of progress at a time.
	Report func(message string)
}

type runner struct {
	Config
	patient     *client.LinkedPatient
	device      *client.Device
	reportMutex sync.Mutex
}

// RunTraining trains until ctx ends, and then returns nil. It returns an error if the
// data file is missing, or if the patient's key does not match the pairing.
func RunTraining(ctx context.Context, exchange *client.Client, config Config) error {
	if _, err := os.Stat(config.DataPath); config.DataPath != "" && err != nil {
		return fmt.Errorf("read data file: %w", err)
	}
	r := &runner{Config: config, patient: exchange.NewLinkedPatient(config.Pairing, config.Key), device: exchange.NewDevice(config.Key)}
	r.patient.Patient.PersistSpendingWith(config.SpendingStore)
	var participants sync.WaitGroup
	defer participants.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.reportProgress("Waiting for the mandates of patient %s.", config.Pairing.Patient)
	// runningStudies has the ID of each study that has a participant.
	var runningStudies sync.Map
	// exhaustedPositions has the position of each mandate whose budget is spent.
	var exhaustedPositions sync.Map
	for {
		syncCtx, cancelSync := context.WithTimeout(ctx, syncTimeout)
		mandates, err := r.patient.SyncMandates(syncCtx)
		cancelSync()
		if errors.Is(err, client.ErrPairingMismatch) {
			return err
		} else if err != nil && ctx.Err() == nil {
			r.reportProgress("Cannot fetch the mandates: %v", err)
		}
		for _, mandate := range mandates {
			study := mandate.Grant.Study
			if _, isExhausted := exhaustedPositions.Load(mandate.Position); isExhausted {
				continue
			}
			if _, isRunning := runningStudies.LoadOrStore(study, nil); !isRunning {
				participants.Go(func() {
					defer runningStudies.Delete(study)
					if errors.Is(r.trainStudy(ctx, study), client.ErrBudgetExhausted) {
						exhaustedPositions.Store(mandate.Position, nil)
					}
				})
			}
		}
		if timeutil.Sleep(ctx, config.SyncInterval) != nil {
			return nil
		}
	}
}

func (r *runner) reportProgress(format string, arguments ...any) {
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	r.Report(fmt.Sprintf(format, arguments...))
}

func (r *runner) trainStudy(ctx context.Context, study uint32) error {
	r.reportProgress("study %d: received a mandate", study)
	participant := client.Participant[struct{}]{
		Patient: r.patient.Patient, Device: r.device, Study: study,
		// The model says how to encode the signed columns, so computeUpdate reads them.
		ReadField:  func(string) (struct{}, error) { return struct{}{}, nil },
		Trainer:    client.TrainerFunc[struct{}](r.computeUpdate),
		IsEligible: r.hasRecords,
		OnOutcome: func(outcome client.Outcome, err error) {
			if err == nil {
				r.reportProgress("study %d: update accepted in round %d", study, outcome.Round)
			} else if ctx.Err() == nil {
				r.reportProgress("study %d: no update: %v", study, err)
			}
		},
	}
	err := participant.Run(ctx)
	if ctx.Err() == nil {
		r.reportProgress("study %d: stopped: %v", study, err)
	}
	return err
}

func (r *runner) computeUpdate(_ context.Context, task *client.TrainingTask[struct{}]) (client.Update, error) {
	model, err := tensor.ParseModel(task.Model)
	if err != nil {
		return client.Update{}, err
	}
	spec, err := train.ParseSpec(model)
	if err != nil {
		return client.Update{}, err
	}
	for _, field := range spec.ListFields() {
		if _, isPermitted := task.Data[field]; !isPermitted {
			return client.Update{}, fmt.Errorf("model reads the data field %q, which the round does not ask for", field)
		}
	}
	table, err := r.loadTable(spec, task.Columns)
	if err != nil {
		return client.Update{}, err
	}
	data := make(map[string]train.FieldValues)
	for field := range task.Data {
		data[field] = table.ReadField(field)
	}
	delta, rowCount, err := spec.ComputeDelta(task.Parameters, data, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	return client.Update{Delta: delta, Weight: uint32(rowCount)}, err
}

// hasRecords reports whether the data file has a row. It is an error if a signed column is missing.
func (r *runner) hasRecords(terms *protocol.Terms) (hasRow bool, err error) {
	if len(terms.Criteria) > 0 {
		return false, errors.New("terms have eligibility criteria, which this command cannot evaluate")
	}
	var columns []string
	for _, field := range terms.Fields {
		columns = append(columns, field.Columns...)
	}
	if r.DataPath == "" || len(columns) == 0 {
		return true, nil
	}
	file, err := csvfile.ReadFile(r.DataPath)
	if err != nil {
		return false, err
	}
	table, err := file.FindTable(columns, nil)
	if err != nil {
		return false, err
	}
	if _, err := table.FindColumns(columns); err != nil {
		return false, err
	}
	err = table.ForEachRow(func(csvfile.Row) error {
		hasRow = true
		return nil
	})
	return hasRow, err
}

func (r *runner) loadTable(spec *train.Spec, signedColumns map[string][]string) (*train.Table, error) {
	if r.DataPath != "" {
		for _, columns := range signedColumns {
			if len(columns) > 0 {
				return spec.LoadSignedFile(r.DataPath, signedColumns)
			}
		}
		// The terms of a study from cluster version 1 list no columns.
		return spec.LoadFile(r.DataPath)
	}
	if spec.Preset != train.PresetBeats {
		return nil, errors.New("model does not read ECG beats, so it needs a data file")
	}
	return train.GenerateBeats(uint64(r.Pairing.Patient[0]), 0, 1, syntheticBeatCount), nil
}
