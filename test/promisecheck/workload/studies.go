package workload

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// baseScope is the initial terms of every study.
var baseScope = protocol.Scope{Purpose: "research", Fields: []string{"ecg", "labels"}, Compensation: 5, Currency: "USD"}

// variedScopes differ from baseScope in one respect each. Grants and amendments use them.
var variedScopes = []protocol.Scope{
	{Purpose: "research", Fields: []string{"ecg", "labels", "weight"}, Compensation: 5, Currency: "USD"},
	{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"},
	{Purpose: "research", Fields: []string{"ecg", "labels"}, Compensation: 4, Currency: "USD"},
	{Purpose: "research", Fields: []string{"ecg", "labels"}, Compensation: 6, Currency: "USD"},
	{Purpose: "research", Fields: []string{"ecg", "labels"}, Compensation: 5, Currency: "EUR"},
	{Purpose: "marketing", Fields: []string{"ecg", "labels"}, Compensation: 5, Currency: "USD"},
}

func newTerms(scope protocol.Scope) *protocol.Terms {
	terms := &protocol.Terms{
		Purpose: scope.Purpose, Compensation: scope.Compensation, Currency: scope.Currency,
		Texts: []protocol.Text{{Language: "en", Title: "Promise check", Description: "Synthetic updates for the promise check."}},
	}
	for _, name := range scope.Fields {
		terms.Fields = append(terms.Fields, protocol.Field{Name: name, Columns: []string{name}})
	}
	return terms
}

// compensationBudget outlasts every run.
const compensationBudget = 1e15

var fedAdam = &v1.FedAdam{LearningRate: 0.01, Beta1: 0.9, Beta2: 0.99, Tau: 0.001}

// createStudy creates and approves a study with terms. It completes request.
func (r *run) createStudy(ctx context.Context, owner *client.Client, terms *protocol.Terms, request *v1.CreateStudyRequest) (id uint32, err error) {
	terms.MinContributorCount = cmp.Or(request.GetConfig().GetMinContributorCount(), protocol.DefaultMinContributorCount)
	request.Name, request.Terms = "promise-check-"+protocol.NewID().String(), requireNoError(client.EncodeTerms(1, terms))
	request.Config.CompensationBudget = compensationBudget
	created, err := owner.CreateStudy(ctx, request)
	if err != nil {
		return 0, err
	}
	r.trace.Studies, r.currentTerms[created.GetId()] = append(r.trace.Studies, created), new(atomic.Pointer[v1.Terms])
	r.currentTerms[created.GetId()].Store(created.GetTerms())
	r.sendReview(ctx, client.NewApproval(created))
	return created.GetId(), nil
}

// createDecayingStudy adds a study that starts with a query, and whose learning rate decays.
func (r *run) createDecayingStudy(ctx context.Context) error {
	optimizer, query := proto.CloneOf(fedAdam), proto.CloneOf(statisticsQuery)
	optimizer.DecayVersions, query.Persistent = 20, true
	_, err := r.createStudy(ctx, r.researcher, newTerms(baseScope), &v1.CreateStudyRequest{
		Config:       &v1.RoundConfig{DurationMs: 3000, CohortSize: uint32(4 * len(r.patients)), MinContributorCount: 3, ClipNorm: 1, FedAdam: optimizer},
		InitialModel: newModel(29), InitialQuery: query,
	})
	return err
}

// createStudies uses parameter counts that are not multiples of a vector width.
func (r *run) createStudies(ctx context.Context) (err error) {
	cohortSize := uint32(4 * len(r.patients))
	if err := r.issueOwnerCredential(ctx); err != nil {
		return err
	}
	var request *v1.CreateStudyRequest
	for _, study := range []struct {
		id             *uint32
		parameterCount int
		config         *v1.RoundConfig
	}{
		{new(uint32), 37, &v1.RoundConfig{
			DurationMs: 1000, CohortSize: cohortSize, MinContributorCount: 5, ClipNorm: 0.3, MaxWeight: 65535, FedAdam: fedAdam,
		}},
		{new(uint32), 4099, &v1.RoundConfig{DurationMs: 4000, CohortSize: cohortSize, ClipNorm: 1, MaxWeight: 1}},
		{&r.amendedStudy, 515, &v1.RoundConfig{DurationMs: 1500, CohortSize: cohortSize / 10, MinContributorCount: 3, ClipNorm: 7.7, MaxWeight: 100}},
		{&r.privateStudy, 1031, &v1.RoundConfig{DurationMs: 1000, CohortSize: cohortSize, MinContributorCount: 3, ClipNorm: 1}},
		// Most patients of this study must wait for their appointments.
		{new(uint32), 13, &v1.RoundConfig{DurationMs: 2000, CohortSize: cohortSize / 40, MinContributorCount: 2, ClipNorm: 1}},
		{&r.managedStudy, 67, &v1.RoundConfig{DurationMs: 1000, CohortSize: cohortSize, MinContributorCount: 3, ClipNorm: 1, FedAdam: fedAdam}},
		{&r.criteriaStudy, 1033, &v1.RoundConfig{DurationMs: 3000, CohortSize: cohortSize, MinContributorCount: 3, ClipNorm: 1}},
		{&r.archivedStudy, 5, &v1.RoundConfig{
			DurationMs: 200, CohortSize: cohortSize, MinContributorCount: 1, ClipNorm: 1, TargetClippedShare: 0.125,
		}},
	} {
		if study.id == &r.archivedStudy && !r.options.CreatesSegments {
			continue
		}
		terms, researcher := newTerms(baseScope), r.researcher
		switch study.id {
		case &r.privateStudy:
			terms.Privacy, researcher = protocol.Privacy{Budget: privateCharge * 5 / 2, Charge: privateCharge}, r.owner.client
		case &r.criteriaStudy:
			terms.Privacy = protocol.Privacy{Budget: privateCharge * 625, Charge: privateCharge}
			terms.Criteria = []protocol.Criterion{{Column: "age", Operator: ">=", Value: "40"}}
		}
		request = &v1.CreateStudyRequest{Config: study.config, InitialModel: newModel(study.parameterCount)}
		if *study.id, err = r.createStudy(ctx, researcher, terms, request); err != nil {
			return err
		}
	}
	request.Name += "-pending"
	unapproved, err := r.researcher.CreateStudy(ctx, request)
	r.unapprovedStudy = unapproved.GetId()
	return err
}

// newModel returns a safetensors file whose values span twelve orders of magnitude.
func newModel(parameterCount int) []byte {
	header := fmt.Sprintf(`{"weight":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}`, parameterCount, 4*parameterCount)
	header += strings.Repeat(" ", -len(header)&7)
	model := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	for i := range parameterCount {
		model = binary.LittleEndian.AppendUint32(model, math.Float32bits(float32(math.Sin(float64(i))*math.Pow10(i%12-9))))
	}
	return model
}

func (r *run) hasEveryChange(ctx context.Context) bool {
	if r.reviewCount.Load() <= reviewStepCount || r.managementCount.Load() < managementStepCount {
		return false
	}
	versions, _ := r.auditor.ListVersions(ctx, r.managedStudy, 1)
	return slices.ContainsFunc(versions, func(version *v1.Version) bool { return version.GetQueryKind() != "" }) &&
		slices.ContainsFunc(versions, func(version *v1.Version) bool { return version.GetRound() == 0 })
}

// waitForVersions waits until every study has published two more versions. The
// round of the second one opened after the faults had ended. It also waits for one change of each kind.
func (r *run) waitForVersions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	expectedVersions := map[uint32]uint64{}
	for {
		var waitingIDs []uint32
		for _, initial := range r.trace.Studies {
			id := initial.GetId()
			study, err := r.researcher.GetStudy(ctx, id)
			if err == nil && expectedVersions[id] == 0 {
				expectedVersions[id] = study.GetHeadVersion() + 2
			}
			if err != nil || study.GetHeadVersion() < expectedVersions[id] {
				waitingIDs = append(waitingIDs, id)
			}
		}
		if waitingIDs == nil && r.hasEveryChange(ctx) {
			return
		}
		if !sleepUnlessCanceled(ctx, 200*time.Millisecond) {
			r.trace.AddIncident("%v after the last fault, a query or rollback is missing, or studies %v lack two new versions",
				recoveryTimeout, waitingIDs)
			return
		}
	}
}
