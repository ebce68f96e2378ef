// Package simulation runs a study in one process, without a cluster.
//
// Tasks, updates and versions come from the code of aggregators, devices and the coordinator. Only the ledger's
// bookkeeping and the selection of devices are modeled here. Every result follows from Config.Seed, on any number of cores.
package simulation

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxAbortCount rounds that abort in a row end the training.
	maxAbortCount = 50
	// maxRoundBytes bounds the updates of one round, which stay in memory as in an aggregator.
	maxRoundBytes = 8 << 30
)

// Config describes the patients of a simulation.
type Config struct {
	Devices Devices
	// Seed determines selections, dropouts, revocations and noise. With StudyID, whose default is 1,
	// it also determines each device's order of rows and its rounding, as fleet.Config.Seed does.
	Seed    uint64
	StudyID uint32
	// DropoutFraction is the probability that a selected device never uploads.
	DropoutFraction float64
	// RevocationFraction is the probability that a patient revokes during a round. That excludes the round's update too.
	RevocationFraction float64
}

// Simulation is one run of a study. Call its methods from one goroutine.
type Simulation struct {
	config   Config
	study    *fedfencev1.Study
	terms    *protocol.Terms
	model    []byte
	patients []patient
	random   *rand.Rand
}

// Plan holds the random choices of a round.
type Plan struct {
	Number    uint64
	NoiseSeed privacy.Seed
	// ThresholdSeed is that of privacy.DrawThreshold. Without one, the round needs only min_contributors.
	ThresholdSeed []byte
	// DeviceIndexes are the devices that train, and whose mandates cover the round until its publication.
	DeviceIndexes []uint32
}

// Round describes a round that has ended.
type Round struct {
	Number uint64 `json:"number"`
	// Version is 0 if the round has an AbortReason.
	Version     uint64 `json:"version,omitempty"`
	AbortReason string `json:"abort_reason,omitempty"`
	QueryKind   string `json:"query_kind,omitempty"`
	// SelectedCount is the sum of DroppedCount, ExcludedCount and IncludedCount, unless the round was aborted.
	SelectedCount int `json:"selected"`
	DroppedCount  int `json:"dropped"`
	ExcludedCount int `json:"excluded"`
	IncludedCount int `json:"included"`
	// FailureCount counts the devices whose computation failed. They upload zeros in a private study, and otherwise nothing.
	FailureCount int      `json:"failed"`
	FirstFailure string   `json:"first_failure,omitempty"`
	ClipNorm     float64  `json:"clip_norm"`
	ClippedShare *float64 `json:"clipped_share,omitempty"`
}

// New returns the study that request creates, approved and not paused, after every patient has granted a mandate.
func New(request *fedfencev1.CreateStudyRequest, config Config) (*Simulation, error) {
	initial, err := tensor.PrepareStudy(request.GetInitialModel(), request.GetConfig())
	if err != nil {
		return nil, err
	}
	terms, err := protocol.ParseTerms(request.GetTerms().GetDocument())
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(initial.File)
	if err := statemachine.ValidateCreation(&fedfencev1.CreateStudy{
		Name: request.GetName(), Title: terms.Texts[0].Title, Terms: request.GetTerms(), Config: initial.Config,
		ParameterCount: uint32(initial.ParameterCount), ModelHash: hash[:], InitialQuery: request.GetInitialQuery(),
	}); err != nil {
		return nil, err
	}
	initial.Config.CompensationBudget = cmp.Or(initial.Config.GetCompensationBudget(), consent.DefaultCompensationBudget)
	s := &Simulation{config: config, terms: terms, model: initial.File, study: &fedfencev1.Study{
		Id: cmp.Or(config.StudyID, 1), State: fedfencev1.StudyState_STUDY_STATE_ACTIVE, Terms: request.GetTerms(), Config: initial.Config,
		ParameterCount: uint32(initial.ParameterCount), InitialQuery: request.GetInitialQuery(), CompensationPaid: map[string]uint64{},
	}}
	s.random = rand.New(rand.NewChaCha8(s.deriveSeed("patients", 0)))
	for _, index := range config.Devices.ListEligibleIndexes() {
		s.patients = append(s.patients, patient{deviceIndex: index})
	}
	if initial.Config.GetReportsClipping() {
		s.study.UsefulShare = new(fedfencev1.UsefulShare)
	}
	updateSize := tensor.NewUpdateFormat(initial.Config, initial.ParameterCount, terms.Privacy.Charge).GetCompactPayloadSize()
	if count := min(len(s.patients), int(initial.Config.GetCohortSize())); count*updateSize > maxRoundBytes {
		return nil, fmt.Errorf("a round has %d updates of %d bytes, above the simulation's limit of %d GiB: lower cohort_size", count, updateSize, maxRoundBytes>>30)
	}
	return s, nil
}

func (s *Simulation) deriveSeed(purpose string, roundNumber uint64) privacy.Seed {
	return sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(purpose), s.config.Seed), roundNumber))
}

// GetModel returns the file of the latest version, as the ledger would hash it.
func (s *Simulation) GetModel() []byte { return s.model }

// GetStudy returns the study as the ledger would hold it. The caller must not modify it.
func (s *Simulation) GetStudy() *fedfencev1.Study { return s.study }

// ExportModel returns the file that `model get` would save.
func (s *Simulation) ExportModel() ([]byte, error) { return train.ExportModel(s.study, s.model) }

// CheckTrainingEnds returns an error if nothing would end RunTraining.
func (s *Simulation) CheckTrainingEnds(versionCount uint64) error {
	if versionCount == 0 && s.study.GetConfig().GetVersionLimit() == 0 && !s.terms.Privacy.IsPrivate() {
		return errors.New("study has neither schedule.version_limit nor a privacy budget, so nothing ends its training: set that key, or --versions")
	}
	return nil
}

// Stop says why a training has ended.
type Stop struct {
	StopReason string `json:"stop_reason"`
	// EndedEarly is false if the training reached the requested versions or the study's version limit.
	EndedEarly bool `json:"ended_early"`
}

// RunTraining runs rounds until the study would open no more, or has versionCount versions unless that is 0. It passes each round to handleRound.
func (s *Simulation) RunTraining(ctx context.Context, versionCount uint64, handleRound func(*Round) error) (Stop, error) {
	if err := s.CheckTrainingEnds(versionCount); err != nil {
		return Stop{}, err
	}
	for abortCount := 0; versionCount == 0 || s.study.GetHeadVersion() < versionCount; {
		if cause := s.findStopCause(); cause != nil {
			return Stop{cause.Error(), !errors.Is(cause, consent.ErrVersionLimit)}, nil
		}
		result, err := s.runRound(ctx)
		if err != nil {
			return Stop{}, err
		}
		if err := handleRound(result); err != nil {
			return Stop{}, err
		}
		if abortCount++; result.AbortReason == "" {
			abortCount = 0
		} else if abortCount == maxAbortCount {
			return Stop{fmt.Sprintf("%d rounds in a row were aborted, the last with: %s", abortCount, result.AbortReason), true}, nil
		}
	}
	return Stop{StopReason: "study has the requested number of versions"}, nil
}

// RunQuery runs one round of a query on the latest version, under the same budgets and noise as training.
func (s *Simulation) RunQuery(ctx context.Context, pending *fedfencev1.Query) (*query.Report, error) {
	s.study.PendingQuery = pending
	defer func() { s.study.PendingQuery = nil }()
	if err := cmp.Or(tensor.ValidateQuery(pending), s.findStopCause()); err != nil {
		return nil, err
	}
	result, err := s.runRound(ctx)
	if err != nil {
		return nil, err
	}
	if result.AbortReason != "" {
		return nil, fmt.Errorf("round of the query was aborted: %s", result.AbortReason)
	}
	return query.ParseReport(s.model)
}

func (s *Simulation) findStopCause() error {
	switch err, minCount := consent.CheckOpensRounds(s.study, 0), s.terms.MinContributorCount; {
	case errors.Is(err, consent.ErrStudyPaused):
		return errors.New("study has paused itself, because most updates are zeros")
	case err != nil:
		return err
	case len(s.patients) < int(minCount):
		return fmt.Errorf("%d patients have a mandate and privacy budget left, and min_contributors is %d", len(s.patients), minCount)
	}
	return nil
}

func (s *Simulation) runRound(ctx context.Context) (*Round, error) {
	number := s.study.GetLastRound().GetNumber() + 1
	cohort := s.drawCohort()
	plan := Plan{Number: number, NoiseSeed: s.deriveSeed("noise", number), DeviceIndexes: cohort.deviceIndexes}
	if seed := s.deriveSeed("threshold", 0); consent.RevealsEligibility(s.study.GetTerms()) {
		plan.ThresholdSeed = seed[:]
	}
	result, err := s.ReplayRound(ctx, plan)
	if err != nil {
		return nil, err
	}
	result.SelectedCount += cohort.droppedCount + cohort.revokedCount
	result.DroppedCount, result.ExcludedCount = result.DroppedCount+cohort.droppedCount, result.ExcludedCount+cohort.revokedCount
	return result, nil
}

// ReplayRound runs a round with the given choices. With those of a cluster's round, it gives that round's version bit for bit.
func (s *Simulation) ReplayRound(ctx context.Context, plan Plan) (*Round, error) {
	study, hash, isPrivate := s.study, sha256.Sum256(s.model), s.terms.Privacy.IsPrivate()
	study.LastRound = &fedfencev1.Round{
		StudyId: study.GetId(), Number: plan.Number, Terms: study.GetTerms(), ParentVersion: study.GetHeadVersion(), ParentModelHash: hash[:],
		Query: cmp.Or(study.GetPendingQuery(), study.GetInitialQuery()), EstimatesCount: isPrivate,
		HasPublicThreshold: isPrivate && !consent.RevealsEligibility(study.GetTerms()),
	}
	study.ThresholdSeed = plan.ThresholdSeed
	task, err := round.BuildTask(study, s.model)
	if err != nil {
		return nil, err
	}
	uploads, err := s.config.Devices.ComputeUploads(ctx, &Assignment{
		StudyID: study.GetId(), Task: task, Terms: s.terms, Seed: s.config.Seed, DurationMs: study.GetConfig().GetDurationMs(), DeviceIndexes: plan.DeviceIndexes,
	})
	if err != nil {
		return nil, fmt.Errorf("round %d: %w", plan.Number, err)
	}
	result := &Round{Number: plan.Number, QueryKind: task.QueryKind, SelectedCount: len(uploads), ClipNorm: study.GetConfig().GetClipNorm()}
	accepted, err := acceptUploads(study, s.model, plan.DeviceIndexes, uploads, result)
	if err != nil {
		return nil, fmt.Errorf("round %d: %w", plan.Number, err)
	}
	study.LastRound.Counts = &fedfencev1.RoundCounts{Accepted: uint32(len(uploads) - result.DroppedCount)}
	outcome, err := coordinator.FinishRoundOffline(study, s.model, plan.NoiseSeed, accepted.collectShare)
	if err != nil {
		return nil, fmt.Errorf("round %d: %w", plan.Number, err)
	}
	if result.AbortReason = outcome.AbortReason; result.AbortReason == "" {
		s.publishVersion(outcome)
		result.Version, result.IncludedCount = study.GetHeadVersion(), int(outcome.Manifest.GetCardinality())
		if result.ExcludedCount = len(uploads) - result.DroppedCount - result.IncludedCount; outcome.ClippedShare != nil {
			result.ClippedShare = &outcome.ClippedShare.Value
		}
	}
	s.removePatients(cmp.Or(outcome.Manifest, roaring.New()))
	return result, nil
}

// publishVersion makes the changes that the ledger makes to a study for a Publish command.
func (s *Simulation) publishVersion(outcome coordinator.OfflineResult) {
	study, config := s.study, s.study.GetConfig()
	s.model, study.HeadVersion = outcome.Model, study.GetHeadVersion()+1
	cost := outcome.Manifest.GetCardinality() * s.terms.GetScope().Compensation
	if study.GetLastRound().GetEstimatesCount() {
		cost = consent.ComputeMaxRoundCost(config, study.GetTerms())
	}
	study.CompensationPaid[study.GetTerms().GetScope().GetCurrency()] += cost
	if study.GetLastRound().GetQuery().GetPersistent() {
		study.InitialQuery = nil
	}
	config.ClipNorm = cmp.Or(tensor.AdaptClipNorm(config, outcome.ClippedShare), config.GetClipNorm())
	if study.UsefulShare = cmp.Or(outcome.ClippedShare.GetUsefulShare(), study.GetUsefulShare()); study.GetUsefulShare().GetPausesStudy() {
		study.State = fedfencev1.StudyState_STUDY_STATE_PAUSED
	}
}
