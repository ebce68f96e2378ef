package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/fleet"
	"github.com/vuong-health-commons/fedfence/internal/history"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/internal/train"
)

const (
	syntheticDeviceCount      = 1500
	syntheticTestSubjectCount = 300

	// With dropoutFraction, a round of the main study has about 500 updates.
	mainCohortSize  = 600
	sideCohortSize  = 60
	dropoutFraction = 0.15
	// A round of a side study lasts as long as this many of the main study.
	sideRoundLength = 2
	// minDeviceCount leaves every study its minimum of 20 contributors after the storm and the dropouts.
	minDeviceCount = 100

	ventricularClass = "V"
)

// dataset is the beats of every device, and the test table.
type dataset struct {
	description string
	deviceCount int
	readTable   func(deviceIndex int) *train.Table
	test        *train.Table
}

func loadDataset(options Options, spec *train.Spec) (*dataset, error) {
	if options.TrainDataPath == "" {
		return &dataset{
			description: "synthetic ECG beats, generated from the seed (--train-data and --test-data take real ones)",
			deviceCount: syntheticDeviceCount,
			readTable:   fleet.GenerateBeats(options.Seed),
			test:        train.GenerateBeats(options.Seed, syntheticDeviceCount, syntheticTestSubjectCount, fleet.RowsPerDevice),
		}, nil
	}
	table, err := spec.LoadFile(options.TrainDataPath)
	if err != nil {
		return nil, err
	}
	parts := table.SplitRecords(fleet.RowsPerDevice)
	if len(parts) < minDeviceCount {
		return nil, fmt.Errorf("%s has %d runs of %d beats of one record, expected at least %d: one for each device",
			options.TrainDataPath, len(parts), fleet.RowsPerDevice, minDeviceCount)
	}
	test, err := spec.LoadFile(options.TestDataPath)
	if err != nil {
		return nil, err
	}
	return &dataset{
		description: fmt.Sprintf("%d beats from %s, tested on %d beats from %s",
			len(parts)*fleet.RowsPerDevice, options.TrainDataPath, test.CountRows(), options.TestDataPath),
		deviceCount: len(parts),
		readTable:   func(deviceIndex int) *train.Table { return parts[deviceIndex] },
		test:        test,
	}, nil
}

// studyPlan describes one of the demo's studies.
type studyPlan struct {
	name, title, purpose string
	// compensationCents is paid per included update.
	compensationCents uint64
	spec              *train.Spec
	// fedAdam is nil for FedAvg.
	fedAdam *fedfencev1.FedAdam
}

// planStudies returns the main study, followed by two side studies that ask for fewer data fields.
func planStudies(mainOptimizer string) ([]studyPlan, error) {
	fedAdam, err := tensor.ParseServerOptimizer(mainOptimizer)
	if err != nil {
		return nil, err
	}
	arrhythmia, err := train.Definition{Architecture: "mlp", Preset: train.PresetBeats}.BuildSpec("")
	if err != nil {
		return nil, err
	}
	// The features of the preset are rr_previous, rr_next, rr_local_mean, and then the waveform.
	intervals, waveform := slices.Clone(arrhythmia.Features[:3]), arrhythmia.Features[3:]
	for i := range intervals {
		intervals[i].Mean, intervals[i].Scale = 0.8, 0.25
	}
	morphology := *arrhythmia
	morphology.Preset, morphology.HiddenSize, morphology.Features = "", 0, waveform
	heartRate := morphology
	heartRate.Features, heartRate.Label, heartRate.Classes = []train.Column{intervals[0], intervals[2]}, intervals[1], nil
	heartRate.LearningRate = 0.05
	withMomentum := tensor.NewFedAdam()
	withMomentum.Beta1 = 0.5
	return []studyPlan{
		{"arrhythmia", "Dr. Vu Lan's rare-arrhythmia study", "arrhythmia-detection", 25, arrhythmia, fedAdam},
		{"morphology", "Beat classes from the waveform alone", "ecg-morphology", 10, &morphology, withMomentum},
		{"heart-rate", "Prediction of the next RR interval", "heart-rate-variability", 5, &heartRate, nil},
	}, nil
}

// createStudy creates the study with the given index in planStudies, paused,
// and has patients grant to it: all to the main study, and half to a side study.
func (d *demo) createStudy(ctx context.Context, index int, plan studyPlan) (*fedfencev1.Study, error) {
	config := &fedfencev1.RoundConfig{
		DurationMs: uint32(d.options.RoundDuration / time.Millisecond), CohortSize: mainCohortSize,
		ClipNorm: 1, VersionLimit: uint64(d.options.RoundCount), FedAdam: plan.fedAdam,
	}
	members := rand.New(rand.NewPCG(d.options.Seed, uint64(index))).Perm(d.data.deviceCount)
	if index > 0 {
		config.DurationMs *= sideRoundLength
		config.CohortSize, config.VersionLimit = sideCohortSize, (config.GetVersionLimit()+sideRoundLength-1)/sideRoundLength
		members = members[:len(members)/2]
	}
	model, err := plan.spec.BuildModel(d.options.Seed)
	if err != nil {
		return nil, err
	}
	scope := &fedfencev1.Scope{Purpose: plan.purpose, Fields: plan.spec.ListFields(), Compensation: plan.compensationCents, Currency: "USD"}
	study, err := d.researcher.CreateStudy(ctx, &fedfencev1.CreateStudyRequest{
		Name: plan.name, Title: plan.title, Terms: &fedfencev1.Terms{Scope: scope, Description: plan.title},
		Config: config, Paused: true, InitialModel: model,
	})
	if err != nil {
		return nil, fmt.Errorf("create study %s: %w", plan.name, err)
	}
	d.recorder.RecordEvent(&history.Study{ID: study.GetId(), Group: plan.name})
	err = d.fleet.GrantMandates(ctx, fleet.Study{
		Study: study, Spec: plan.spec, ReadTable: d.data.readTable, Evaluator: plan.spec.NewEvaluator(d.data.test),
	}, members)
	if err != nil {
		return nil, err
	}
	d.printProgress("Study %s: %s. %d patients granted %s.\n", plan.name, plan.title, len(members), strings.Join(scope.GetFields(), ", "))
	return study, nil
}
