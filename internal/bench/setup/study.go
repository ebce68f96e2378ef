package setup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/internal/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/workload"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// ClipNorm is the bound on the norm of an update in every study.
	ClipNorm = 1

	defaultMinContributorCount = 20
	studyPollInterval          = time.Second
	// studyTimeout bounds the wait of the other shards for shard 0.
	studyTimeout = 5 * time.Minute
)

// GetScope returns the terms of every study, which the initial mandates repeat.
func GetScope() protocol.Scope {
	return protocol.Scope{Purpose: "benchmark", Fields: []string{"activity", "heart_rate"}, Compensation: 5, Currency: "USD"}
}

// BuildInitialModel returns version 0 of a study's model.
func BuildInitialModel(seed int64, study workload.Study) ([]byte, error) {
	const initialDeviation = 0.01
	random := rand.New(rand.NewPCG(uint64(seed), uint64(study.Index)))
	parameters := make([]float32, study.ParameterCount)
	for i := range parameters {
		parameters[i] = float32(initialDeviation * random.NormFloat64())
	}
	return tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{uint64(len(parameters))}}}, parameters, nil)
}

func formatStudyName(seed int64, study workload.Study) string {
	return fmt.Sprintf("bench-%d-%d", uint64(seed), study.Index)
}

// chooseMinContributorCount lowers the default only for a study that is too
// small to reach it reliably, as in a run with a small scale factor.
func chooseMinContributorCount(w *workload.Workload, study workload.Study) uint32 {
	expectedUploadCount := float64(min(study.CohortSize, study.EnrolledCount)) * (1 - w.DeviceBehavior.DropoutFraction)
	return uint32(min(defaultMinContributorCount, max(1, expectedUploadCount/2)))
}

// findStudies returns the workload's studies by workload.Study.Index, with nil
// for each that does not exist.
func findStudies(ctx context.Context, researcher *client.Client, w *workload.Workload) ([]*fedfencev1.Study, error) {
	listed, err := researcher.ListStudies(ctx)
	if err != nil {
		return nil, fmt.Errorf("list studies: %w", err)
	}
	studiesByName := make(map[string]*fedfencev1.Study, len(listed))
	for _, study := range listed {
		studiesByName[study.GetName()] = study
	}
	var studies []*fedfencev1.Study
	for _, study := range w.ListStudies() {
		studies = append(studies, studiesByName[formatStudyName(w.Seed, study)])
	}
	return studies, nil
}

// FindStudyIDs returns the IDs of the studies that setup created, by workload.Study.Index.
func FindStudyIDs(ctx context.Context, researcher *client.Client, w *workload.Workload) ([]uint32, error) {
	studies, err := findStudies(ctx, researcher, w)
	if err != nil {
		return nil, err
	}
	ids := make([]uint32, len(studies))
	for i, study := range studies {
		if study == nil {
			return nil, fmt.Errorf("study %d of the workload does not exist: run 'fedfence bench setup' first", i)
		}
		ids[i] = study.GetId()
	}
	return ids, nil
}

// prepareStudies returns the study IDs by index. Shard 0 creates the studies,
// paused, and the other shards wait for them.
func prepareStudies(ctx context.Context, researcher *client.Client, p *plan.Plan) ([]uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, studyTimeout)
	defer cancel()
	for {
		studies, err := findStudies(ctx, researcher, p.Workload)
		if err != nil {
			return nil, err
		}
		var ids []uint32
		for i, study := range studies {
			if study == nil && p.Shard.Index == 0 {
				if study, err = createStudy(ctx, researcher, p.Workload, p.Studies[i].Study); err != nil {
					return nil, err
				}
			}
			if study.GetLastRound() != nil {
				return nil, fmt.Errorf("study %s has rounds of an earlier run: use a new cluster or another seed", study.GetName())
			}
			if study != nil {
				ids = append(ids, study.GetId())
			}
		}
		if len(ids) == len(studies) {
			return ids, nil
		}
		if timeutil.Sleep(ctx, studyPollInterval) != nil {
			return nil, fmt.Errorf("wait for the setup of shard 0 to create the studies: %w", ctx.Err())
		}
	}
}

func createStudy(ctx context.Context, researcher *client.Client, w *workload.Workload, study workload.Study) (*fedfencev1.Study, error) {
	model, err := BuildInitialModel(w.Seed, study)
	if err != nil {
		return nil, err
	}
	created, err := researcher.CreateStudy(ctx, &fedfencev1.CreateStudyRequest{
		Name:  formatStudyName(w.Seed, study),
		Title: fmt.Sprintf("Benchmark study %d", study.Index),
		Terms: &fedfencev1.Terms{
			Scope:       consent.ConvertScopeToProto(GetScope()),
			Description: "Synthetic load. The study uses no patient data.",
		},
		Config: &fedfencev1.RoundConfig{
			DurationMs:          uint32(study.RoundSeconds.ConvertToDuration().Milliseconds()),
			CohortSize:          uint32(study.CohortSize),
			MinContributorCount: chooseMinContributorCount(w, study),
			ClipNorm:            ClipNorm,
			MaxWeight:           plan.MaxWeight,
		},
		Paused:       true,
		InitialModel: model,
	})
	if err != nil {
		return nil, fmt.Errorf("create study %d of group %q: %w", study.Index, study.Name, err)
	}
	return created, nil
}
