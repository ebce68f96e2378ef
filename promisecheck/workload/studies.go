package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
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

func newTerms(version uint32, scope protocol.Scope) *v1.Terms {
	return &v1.Terms{Version: version, Description: "Synthetic updates for the promise check.", Scope: &v1.Scope{
		Purpose: scope.Purpose, Fields: scope.Fields, Compensation: scope.Compensation, Currency: scope.Currency,
	}}
}

// createStudies uses parameter counts that are not multiples of a vector width.
func (r *run) createStudies(ctx context.Context) error {
	cohortSize := uint32(4 * len(r.patients))
	fedAdam := &v1.FedAdam{LearningRate: 0.01, Beta1: 0.9, Beta2: 0.99, Tau: 0.001}
	for _, study := range []struct {
		parameterCount int
		config         *v1.RoundConfig
	}{
		{37, &v1.RoundConfig{DurationMs: 1000, CohortSize: cohortSize, MinContributorCount: 5, ClipNorm: 0.3, MaxWeight: 65535, FedAdam: fedAdam}},
		{4099, &v1.RoundConfig{DurationMs: 4000, CohortSize: cohortSize, ClipNorm: 1, MaxWeight: 1}},
		{515, &v1.RoundConfig{DurationMs: 1500, CohortSize: cohortSize / 10, MinContributorCount: 3, ClipNorm: 7.7, MaxWeight: 100}},
	} {
		created, err := r.researcher.CreateStudy(ctx, &v1.CreateStudyRequest{
			Name: "promise-check-" + protocol.NewID().String(), Title: "Promise check", Terms: newTerms(0, baseScope),
			Config: study.config, InitialModel: newModel(study.parameterCount),
		})
		if err != nil {
			return err
		}
		r.trace.Studies = append(r.trace.Studies, created)
	}
	return nil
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

// changeStudy amends the last study's terms or pauses it, and restores it
// later. The checker reads the effects from the log, so errors are irrelevant.
func (r *run) changeStudy(ctx context.Context, random *rand.Rand) {
	id := r.trace.Studies[len(r.trace.Studies)-1].GetId()
	if random.IntN(4) == 0 {
		_, _ = r.researcher.SetStudyState(ctx, id, v1.StudyState_STUDY_STATE_PAUSED, 0)
		sleepUnlessCanceled(ctx, 2*time.Second)
		_, _ = r.researcher.SetStudyState(ctx, id, v1.StudyState_STUDY_STATE_ACTIVE, time.Now().Add(time.Second).UnixMilli())
		return
	}
	for _, scope := range []protocol.Scope{selectRandomElement(random, variedScopes), baseScope} {
		if study, err := r.researcher.GetStudy(ctx, id); err == nil {
			_, _ = r.researcher.AmendTerms(ctx, &v1.AmendTermsRequest{StudyId: id, Terms: newTerms(study.GetTerms().GetVersion()+1, scope)})
		}
		sleepUnlessCanceled(ctx, 1500*time.Millisecond)
	}
}

// waitForVersions waits until every study has published two more versions. The
// round of the second one opened after the faults had ended.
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
		if waitingIDs == nil {
			return
		}
		if !sleepUnlessCanceled(ctx, 200*time.Millisecond) {
			r.trace.AddIncident("studies %v did not publish two versions within %v after the last fault", waitingIDs, recoveryTimeout)
			return
		}
	}
}
