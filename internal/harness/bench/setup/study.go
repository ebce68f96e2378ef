package setup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// ClipNorm is the bound on the norm of an update in every study.
	ClipNorm = 1
	// MaxStudyCallCount bounds the concurrent calls that start or pause studies. Each takes a round trip between sites.
	MaxStudyCallCount = 32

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
	onlineCount := float64(study.EnrolledCount) * w.DeviceBehavior.AvailabilityFraction
	expectedUploadCount := min(float64(study.CohortSize), onlineCount) * (1 - w.DeviceBehavior.DropoutFraction)
	return uint32(min(defaultMinContributorCount, max(1, expectedUploadCount/2)))
}

// listStudies returns the workload's studies by workload.Study.Index, with nil
// for each that does not exist.
func listStudies(ctx context.Context, researcher *client.Client, w *workload.Workload) ([]*fedfencev1.Study, error) {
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

// Study is what patients know of a study that setup created.
type Study struct {
	ID        uint32
	Name      string
	TermsHash protocol.Hash
}

func newStudy(study *fedfencev1.Study) Study {
	return Study{study.GetId(), study.GetName(), client.ComputeStudyTermsHash(study)}
}

// FindStudies returns the studies that setup created, by workload.Study.Index.
func FindStudies(ctx context.Context, researcher *client.Client, w *workload.Workload) ([]Study, error) {
	listed, err := listStudies(ctx, researcher, w)
	if err != nil {
		return nil, err
	}
	studies := make([]Study, len(listed))
	for i, study := range listed {
		if study == nil {
			return nil, fmt.Errorf("study %d of the workload does not exist: run 'fedfence bench setup' first", i)
		}
		studies[i] = newStudy(study)
	}
	return studies, nil
}

// waitForStudies returns the studies by index, once shard 0 has created and approved them.
func waitForStudies(ctx context.Context, researcher *client.Client, w *workload.Workload) ([]Study, error) {
	for {
		listed, err := listStudies(ctx, researcher, w)
		if err != nil {
			return nil, err
		}
		var studies []Study
		for _, study := range listed {
			if study.GetLastRound() != nil {
				return nil, fmt.Errorf("study %s has rounds of an earlier run: use a new cluster or another seed", study.GetName())
			}
			if study != nil && study.GetPendingTerms() == nil {
				studies = append(studies, newStudy(study))
			}
		}
		if len(studies) == len(listed) {
			return studies, nil
		}
		if timeutil.Sleep(ctx, studyPollInterval) != nil {
			return nil, fmt.Errorf("wait for the setup of shard 0 to create the studies: %w", ctx.Err())
		}
	}
}

// createStudies marks the cluster as a benchmark cluster, and creates and approves the missing studies, paused.
func createStudies(ctx context.Context, clients map[pki.Role]*client.Client, w *workload.Workload) error {
	if err := clients[pki.RoleOperator].MarkBenchmarkCluster(ctx); err != nil {
		return fmt.Errorf("mark the cluster as a benchmark cluster, which requires an empty ledger: %w", err)
	}
	listed, err := listStudies(ctx, clients[pki.RoleResearcher], w)
	if err != nil {
		return err
	}
	for i, planned := range w.ListStudies() {
		study := listed[i]
		if study == nil {
			study, err = createStudy(ctx, clients[pki.RoleResearcher], w, planned)
		}
		if study.GetPendingTerms() != nil {
			_, err = clients[pki.RoleReviewer].ApproveStudy(ctx, study)
		}
		if err != nil {
			return fmt.Errorf("create study %d of group %q: %w", planned.Index, planned.Name, err)
		}
	}
	return nil
}

// newTerms gives a contribution the default charge, whatever their number: with more
// noise, a float32 parameter could not show the checker the residue of one update.
func newTerms(w *workload.Workload, study workload.Study) *protocol.Terms {
	terms := protocol.NewScopeTerms(GetScope(), fmt.Sprintf("Benchmark study %d", study.Index),
		"Synthetic load. The study uses no patient data.", chooseMinContributorCount(w, study))
	for i, field := range terms.Fields {
		terms.Fields[i].Columns = []string{field.Name}
	}
	// Only rounds that open in the timed phase have updates.
	contributionCount := min(uint64(study.MaxContributions), uint64(w.DurationSeconds/study.RoundSeconds)+2)
	charge := min(protocol.DefaultPrivacyCharge, protocol.MaxPrivacyBudget/contributionCount)
	terms.Privacy = protocol.Privacy{Budget: contributionCount * charge, Charge: charge}
	return terms
}

func createStudy(ctx context.Context, researcher *client.Client, w *workload.Workload, study workload.Study) (*fedfencev1.Study, error) {
	model, err := BuildInitialModel(w.Seed, study)
	if err != nil {
		return nil, err
	}
	terms, err := client.EncodeTerms(1, newTerms(w, study))
	if err != nil {
		return nil, err
	}
	request := &fedfencev1.CreateStudyRequest{
		Name:  formatStudyName(w.Seed, study),
		Terms: terms,
		Config: &fedfencev1.RoundConfig{
			DurationMs:         uint32(study.RoundSeconds.ConvertToDuration().Milliseconds()),
			CohortSize:         uint32(study.CohortSize),
			ClipNorm:           ClipNorm,
			CompensationBudget: consent.MaxCompensationBudget,
		},
		Paused:       true,
		InitialModel: model,
	}
	created, err := researcher.CreateStudy(ctx, request)
	if err == nil {
		err = checkCreatedStudy(created, request, study.ParameterCount)
	}
	if err != nil {
		return nil, err
	}
	return created, nil
}

// checkCreatedStudy ties the ledger's study to the workload, because the checker judges a round by the ledger's settings.
func checkCreatedStudy(created *fedfencev1.Study, request *fedfencev1.CreateStudyRequest, parameterCount int) error {
	const format = "cohort_size %d, duration_ms %d and parameter_count %d"
	actual := fmt.Sprintf(format, created.GetConfig().GetCohortSize(), created.GetConfig().GetDurationMs(), created.GetParameterCount())
	expected := fmt.Sprintf(format, request.GetConfig().GetCohortSize(), request.GetConfig().GetDurationMs(), parameterCount)
	if actual != expected {
		return fmt.Errorf("the ledger's study has %s, expected %s", actual, expected)
	}
	if !bytes.Equal(cmp.Or(created.GetPendingTerms(), created.GetTerms()).GetDocument(), request.GetTerms().GetDocument()) {
		return errors.New("the ledger's study has a terms document that differs from the request's")
	}
	return nil
}
