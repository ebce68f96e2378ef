package workload

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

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

// Indexes in Trace.Studies.
const (
	amendedStudyIndex = 2
	privateStudyIndex = 3
)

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

// createStudies uses parameter counts that are not multiples of a vector width.
func (r *run) createStudies(ctx context.Context) error {
	cohortSize := uint32(4 * len(r.patients))
	fedAdam := &v1.FedAdam{LearningRate: 0.01, Beta1: 0.9, Beta2: 0.99, Tau: 0.001}
	if err := r.issueOwnerCredential(ctx); err != nil {
		return err
	}
	var request *v1.CreateStudyRequest
	for index, study := range []struct {
		parameterCount int
		config         *v1.RoundConfig
	}{
		{37, &v1.RoundConfig{DurationMs: 1000, CohortSize: cohortSize, MinContributorCount: 5, ClipNorm: 0.3, MaxWeight: 65535, FedAdam: fedAdam}},
		{4099, &v1.RoundConfig{DurationMs: 4000, CohortSize: cohortSize, ClipNorm: 1, MaxWeight: 1}},
		{515, &v1.RoundConfig{DurationMs: 1500, CohortSize: cohortSize / 10, MinContributorCount: 3, ClipNorm: 7.7, MaxWeight: 100}},
		{1031, &v1.RoundConfig{DurationMs: 1000, CohortSize: cohortSize, MinContributorCount: 3, ClipNorm: 1}},
		// Most patients of this study must wait for their appointments.
		{13, &v1.RoundConfig{DurationMs: 2000, CohortSize: cohortSize / 40, MinContributorCount: 2, ClipNorm: 1}},
	} {
		terms, researcher := newTerms(baseScope), r.researcher
		terms.MinContributorCount = cmp.Or(study.config.GetMinContributorCount(), protocol.DefaultMinContributorCount)
		study.config.CompensationBudget = compensationBudget
		if index == privateStudyIndex {
			terms.Privacy, researcher = protocol.Privacy{Budget: privateCharge * 5 / 2, Charge: privateCharge}, r.owner.client
		}
		request = &v1.CreateStudyRequest{
			Name: "promise-check-" + protocol.NewID().String(), Terms: requireNoError(client.EncodeTerms(1, terms)),
			Config: study.config, InitialModel: newModel(study.parameterCount),
		}
		created, err := researcher.CreateStudy(ctx, request)
		if err != nil {
			return err
		}
		r.trace.Studies, r.currentTerms[created.GetId()] = append(r.trace.Studies, created), new(atomic.Pointer[v1.Terms])
		r.sendReview(ctx, client.NewApproval(created))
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

// waitForVersions waits until every study has published two more versions. The
// round of the second one opened after the faults had ended. It also waits for one cycle of reviews.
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
		if waitingIDs == nil && r.reviewCount.Load() > reviewStepCount {
			return
		}
		if !sleepUnlessCanceled(ctx, 200*time.Millisecond) {
			r.trace.AddIncident("studies %v did not publish two versions within %v after the last fault", waitingIDs, recoveryTimeout)
			return
		}
	}
}
