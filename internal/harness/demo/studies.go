package demo

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	syntheticDeviceCount      = 800
	syntheticTestSubjectCount = 300

	// A patient's two budgets add up to less than privacy.DefaultEpsilon.
	mainEpsilon = 3.65
	sideEpsilon = 1.45
	// journal/decisions/private-training.md derives privateHiddenSize from the training table.
	privateHiddenSize = 32

	// The main study selects every device up to maxCohortSize, which gets the most from their budgets.
	maxCohortSize   = 1600
	sideCohortSize  = 100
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
	clipNorm          float64
	// fedAdam is nil for FedAvg. A private study keeps only its beta1.
	fedAdam *fedfencev1.FedAdam
}

// planStudies returns the main study, followed by two side studies that ask for fewer data fields.
func planStudies(options Options) ([]studyPlan, error) {
	const clipNorm = 1
	fedAdam, err := tensor.ParseServerOptimizer(cmp.Or(options.ServerOptimizer, tensor.FedAdamName))
	if err != nil {
		return nil, err
	}
	definition := train.Definition{Architecture: "mlp", Preset: train.PresetBeats}
	if !options.WithoutPrivacy {
		definition.HiddenSize = privateHiddenSize
		definition = definition.AddPrivateDefaults()
	}
	arrhythmia, err := definition.BuildSpec("")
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
	heartRate.LearningRate, heartRate.BatchSize = 0.05, 8
	withMomentum := tensor.NewFedAdam()
	withMomentum.Beta1 = 0.5
	return []studyPlan{
		{"arrhythmia", "Dr. Vu Lan's rare-arrhythmia study", "arrhythmia-detection", 25, arrhythmia, clipNorm, fedAdam},
		{"morphology", "Beat classes from the waveform alone", "ecg-morphology", 10, &morphology, clipNorm, withMomentum},
		{"heart-rate", "Prediction of the next RR interval", "heart-rate-variability", 5, &heartRate, 0.1, nil},
	}, nil
}

func (p studyPlan) encodeTerms(budget protocol.Privacy) (*fedfencev1.Terms, error) {
	terms := &protocol.Terms{
		Purpose: p.purpose, Compensation: p.compensationCents, Currency: "USD", MinContributorCount: protocol.DefaultMinContributorCount,
		Privacy: budget, Texts: []protocol.Text{{Language: "en", Title: p.title, Description: p.title}},
	}
	for name, columns := range p.spec.ListFieldColumns() {
		terms.Fields = append(terms.Fields, protocol.Field{Name: name, Columns: columns})
	}
	return client.EncodeTerms(1, terms)
}

// buildRequest returns the request for the study with the given index in planStudies, paused.
func (d *demo) buildRequest(index int, plan studyPlan, memberCount int) (request *fedfencev1.CreateStudyRequest, budget protocol.Privacy, err error) {
	epsilon, config := mainEpsilon, &fedfencev1.RoundConfig{
		DurationMs: uint32(d.options.RoundDuration / time.Millisecond), CohortSize: uint32(min(memberCount, maxCohortSize)),
		ClipNorm: plan.clipNorm, VersionLimit: uint64(d.options.RoundCount), FedAdam: plan.fedAdam,
	}
	if index > 0 {
		config.DurationMs *= sideRoundLength
		epsilon, config.CohortSize, config.VersionLimit = sideEpsilon, sideCohortSize, (config.GetVersionLimit()+sideRoundLength-1)/sideRoundLength
	}
	config.CompensationBudget = config.GetVersionLimit() * consent.GetMaxContributorCount(config) * plan.compensationCents
	if !d.options.WithoutPrivacy {
		// Twice a patient's mean share of the versions leaves the last rounds enough contributors.
		maxContributions := min(config.GetVersionLimit(), 1+2*config.GetVersionLimit()*uint64(config.GetCohortSize())/uint64(memberCount))
		if budget.Budget, budget.Charge, err = privacy.ComputeBudget(epsilon, maxContributions); err != nil {
			return nil, budget, err
		}
		if plan.fedAdam != nil {
			defaults := train.PrivatePlan{
				Spec: plan.spec, ClipNorm: plan.clipNorm, Charge: budget.Charge, CohortSize: config.GetCohortSize(), VersionCount: uint32(config.GetVersionLimit()),
			}
			plan.spec.LearningRate, config.FedAdam = defaults.ComputeLearningRate(), defaults.NewFedAdam()
			if config.FedAdam.Beta1 = plan.fedAdam.GetBeta1(); config.FedAdam.Beta1 > 0 {
				config.FedAdam.DampsReversals = false
			}
		}
	}
	request = &fedfencev1.CreateStudyRequest{Name: plan.name, Config: config, Paused: true}
	if request.InitialModel, err = plan.spec.BuildModel(d.options.Seed); err == nil {
		request.Terms, err = plan.encodeTerms(budget)
	}
	return request, budget, err
}

// createStudy creates and approves the study with the given index in planStudies. All
// patients grant to the main study, and each to one of the side studies.
func (d *demo) createStudy(ctx context.Context, index int, plan studyPlan) (*fedfencev1.Study, error) {
	members := rand.New(rand.NewPCG(d.options.Seed, 0)).Perm(d.data.deviceCount)
	if index > 0 {
		members = members[(index-1)*len(members)/2 : index*len(members)/2]
	}
	request, budget, err := d.buildRequest(index, plan, len(members))
	if err != nil {
		return nil, err
	}
	study, err := d.researcher.CreateStudy(ctx, request)
	if err == nil {
		study, err = d.reviewer.ApproveStudy(ctx, study)
	}
	if err != nil {
		return nil, fmt.Errorf("create study %s: %w", plan.name, err)
	}
	event, privacyText := &history.Study{ID: study.GetId(), Group: plan.name}, "without privacy noise"
	if budget.IsPrivate() {
		event.MaxContributions = uint32(budget.Budget / budget.Charge)
		privacyText = fmt.Sprintf("with epsilon %.2f for %d contributions", privacy.ComputeEpsilon(budget.Budget), event.MaxContributions)
	}
	d.recorder.RecordEvent(event)
	err = d.fleet.GrantMandates(ctx, fleet.Study{
		Study: study, Spec: plan.spec, ReadTable: d.data.readTable, Evaluator: plan.spec.NewEvaluator(d.data.test),
	}, members)
	if err != nil {
		return nil, err
	}
	d.printProgress("Study %s: %s. %d patients granted %s, %s.\n", plan.name, plan.title, len(members), strings.Join(plan.spec.ListFields(), ", "), privacyText)
	return study, nil
}
