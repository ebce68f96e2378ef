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
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/internal/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	syncTimeout        = 10 * time.Second
	syntheticBeatCount = 32
)

// Config holds the parameters of RunTraining.
type Config struct {
	Pairing protocol.Pairing
	Key     protocol.Signer
	// DataPath is a CSV file, which is read in each round. Empty selects synthetic ECG beats.
	DataPath     string
	SyncInterval time.Duration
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
	var participants sync.WaitGroup
	defer participants.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.reportProgress("Waiting for the mandates of patient %s.", config.Pairing.Patient)
	// runningStudies has the ID of each study that has a participant.
	var runningStudies sync.Map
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
			if _, isRunning := runningStudies.LoadOrStore(study, nil); !isRunning {
				participants.Go(func() {
					defer runningStudies.Delete(study)
					r.trainStudy(ctx, study)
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

func (r *runner) trainStudy(ctx context.Context, study uint32) {
	r.reportProgress("study %d: received a mandate", study)
	participant := client.Participant[struct{}]{
		Patient: r.patient.Patient, Device: r.device, Study: study,
		// Only the assigned model maps columns to fields, so computeUpdate reads the permitted fields.
		ReadField: func(string) (struct{}, error) { return struct{}{}, nil },
		Trainer:   client.TrainerFunc[struct{}](r.computeUpdate),
		OnOutcome: func(outcome client.Outcome, err error) {
			if err == nil {
				r.reportProgress("study %d: update accepted in round %d", study, outcome.Round)
			} else if ctx.Err() == nil {
				r.reportProgress("study %d: no update: %v", study, err)
			}
		},
	}
	if err := participant.Run(ctx); ctx.Err() == nil {
		r.reportProgress("study %d: stopped: %v", study, err)
	}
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
	table, err := r.loadTable(spec)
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

func (r *runner) loadTable(spec *train.Spec) (*train.Table, error) {
	if r.DataPath != "" {
		return spec.LoadFile(r.DataPath)
	}
	if spec.Preset != train.PresetBeats {
		return nil, errors.New("model does not read ECG beats, so it needs a data file")
	}
	return train.GenerateBeats(uint64(r.Pairing.Patient[0]), 0, 1, syntheticBeatCount), nil
}
