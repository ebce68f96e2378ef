// Package linkeddevice runs one device of a patient who signs in the portal. It
// trains the built-in model of every study for which the patient grants it a mandate.
package linkeddevice

import (
	"cmp"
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
	"github.com/vuong-health-commons/fedfence/model/query"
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
	// finishedPositions has the position of each mandate whose budget is spent, or for which the device is not eligible.
	var finishedPositions sync.Map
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
			if _, isFinished := finishedPositions.Load(mandate.Position); isFinished {
				continue
			}
			if _, isRunning := runningStudies.LoadOrStore(study, nil); !isRunning {
				participants.Go(func() {
					defer runningStudies.Delete(study)
					if isFinal(r.trainStudy(ctx, study), mandate) {
						finishedPositions.Store(mandate.Position, nil)
					}
				})
			}
		}
		if timeutil.Sleep(ctx, config.SyncInterval) != nil {
			return nil
		}
	}
}

// isFinal reports whether the error of a participant lasts as long as its mandate.
func isFinal(err error, mandate client.Mandate) bool {
	terms, parseErr := protocol.ParseTerms(mandate.Terms)
	return errors.Is(err, client.ErrBudgetExhausted) || errors.Is(err, client.ErrNotEligible) && parseErr == nil && len(terms.Criteria) > 0
}

func (r *runner) reportProgress(format string, arguments ...any) {
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	r.Report(fmt.Sprintf(format, arguments...))
}

func (r *runner) trainStudy(ctx context.Context, study uint32) error {
	r.reportProgress("study %d: received a mandate", study)
	participant := client.Participant[struct{}]{
		Patient: r.patient.Patient, Device: r.device, Study: study, IsEligible: r.hasEligibleRecord,
		OnOutcome: func(outcome client.Outcome, err error) {
			if err == nil {
				r.reportProgress("study %d: %s accepted in round %d", study, cmp.Or(query.FormatKind(outcome.QueryKind), "update"), outcome.Round)
			} else if ctx.Err() == nil {
				r.reportProgress("study %d: no update: %v", study, err)
			}
		},
	}
	train.Device{
		ReadTable: r.loadTable, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), HoldoutSalt: r.Pairing.Patient[:],
	}.ServeRounds(&participant)
	err := participant.Run(ctx)
	if ctx.Err() == nil {
		r.reportProgress("study %d: stopped: %v", study, err)
	}
	return err
}

func (r *runner) hasEligibleRecord(terms *protocol.Terms) (bool, error) {
	if r.DataPath != "" {
		return csvfile.HasEligibleRow(r.DataPath, terms)
	}
	if len(terms.Criteria) > 0 {
		return false, errors.New("terms have eligibility criteria, so the device needs a data file")
	}
	return true, nil
}

func (r *runner) loadTable(spec *train.Spec, task *train.Task) (*train.Table, error) {
	if r.DataPath != "" {
		for _, columns := range task.Columns {
			if len(columns) > 0 {
				return spec.LoadSignedFile(r.DataPath, task.Columns, task.Criteria...)
			}
		}
		// The terms of a study from cluster version 1 list no columns.
		return spec.LoadFile(r.DataPath, task.Criteria...)
	}
	if spec.Preset != train.PresetBeats {
		return nil, errors.New("model does not read ECG beats, so it needs a data file")
	}
	return train.GenerateBeats(uint64(r.Pairing.Patient[0]), 0, 1, syntheticBeatCount), nil
}
