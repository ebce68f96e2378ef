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

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const syntheticBeatCount = 32

// Config holds the parameters of NewParticipant.
type Config struct {
	Patient   *client.LinkedPatient
	PatientID protocol.PatientID
	Device    *client.Device
	// DataPath is a CSV file, which is read in each round. Empty selects synthetic ECG beats.
	DataPath string
	// HealthData, unless nil, replaces the CSV file.
	HealthData *HealthData
	// Report receives one line of progress at a time.
	Report func(message string)
}

// NewParticipant returns a participant in all studies, or an error if the data file is missing.
func NewParticipant(config Config) (*client.Participant[struct{}], error) {
	if _, err := os.Stat(config.DataPath); config.DataPath != "" && err != nil {
		return nil, fmt.Errorf("read data file: %w", err)
	}
	participant := &client.Participant[struct{}]{
		Patient: config.Patient.Patient, Device: config.Device, AllStudies: true, OnOutcome: config.reportOutcome,
		// The decision holds for the whole grant, so it waits for a running import.
		IsEligible: func(terms *protocol.Terms) (bool, error) { return config.hasEligibleRecord(terms, false) },
		CheckStudy: config.checkStudy, CheckRound: checkBuiltInModel,
		OnMandate: func(mandate client.Mandate) {
			config.Report(fmt.Sprintf("study %d: received a mandate", mandate.Grant.Study))
		},
	}
	train.Device{ReadTable: config.loadTable, Seed: rand.Uint64(), HoldoutSalt: config.PatientID[:]}.ServeRounds(participant)
	return participant, nil
}

func checkBuiltInModel(selection *client.Selection) error {
	metadata, err := selection.ParseModelMetadata()
	if err == nil {
		err = train.MaxLimits.CheckModel(metadata)
	}
	return err
}

func (c Config) reportOutcome(outcome client.Outcome, err error) {
	if !errors.Is(err, context.Canceled) {
		c.Report(FormatOutcome(outcome, err))
	}
}

// FormatOutcome returns one line of progress.
func FormatOutcome(outcome client.Outcome, err error) string {
	switch {
	case errors.Is(err, client.ErrDeviceKeyReplaced):
		return err.Error()
	case outcome.Study == 0:
		return fmt.Sprint("Will try again: ", err)
	case outcome.IsStopped:
		return fmt.Sprintf("study %d: stopped: %v", outcome.Study, err)
	case err != nil && outcome.Uploaded:
		return fmt.Sprintf("study %d: round %d: %v", outcome.Study, outcome.Round, err)
	case err != nil:
		return fmt.Sprintf("study %d: no update: %v", outcome.Study, err)
	}
	return fmt.Sprintf("study %d: %s accepted in round %d", outcome.Study, cmp.Or(query.FormatKind(outcome.QueryKind), "update"), outcome.Round)
}

// checkStudy fails for a graph above the limits, and while the file is unreadable or lacks a signed column, such as during a new export.
func (c Config) checkStudy(_ uint32, terms *protocol.Terms) error {
	if err := train.MaxLimits.CheckGraph(terms.ModelGraph); err != nil {
		return client.MarkAppTooOld(err)
	}
	_, err := c.hasEligibleRecord(terms, true)
	return err
}

func (c Config) hasEligibleRecord(terms *protocol.Terms, acceptsPreviousImport bool) (bool, error) {
	if c.HealthData != nil {
		return c.HealthData.hasEligibleRow(terms, acceptsPreviousImport)
	}
	if c.DataPath != "" {
		return csvfile.HasEligibleRow(c.DataPath, terms)
	}
	if len(terms.Criteria) > 0 {
		return false, errors.New("terms have eligibility criteria, so the device needs a data file")
	}
	return true, nil
}

func (c Config) loadTable(spec *train.Spec, task *train.Task) (*train.Table, error) {
	if c.HealthData != nil {
		table, err := c.HealthData.readTable(task.Terms, true)
		if err != nil {
			return nil, err
		}
		return spec.LoadRecords(table.Columns, table.Rows, task.Criteria)
	}
	if c.DataPath != "" {
		for _, columns := range task.Columns {
			if len(columns) > 0 {
				return spec.LoadSignedFile(c.DataPath, task.Columns, task.Criteria...)
			}
		}
		// The terms of a study from cluster version 1 list no columns.
		return spec.LoadFile(c.DataPath, task.Criteria...)
	}
	if spec.Preset != train.PresetBeats {
		return nil, errors.New("model does not read ECG beats, so it needs a data file")
	}
	return train.GenerateBeats(uint64(c.PatientID[0]), 0, 1, syntheticBeatCount), nil
}
