package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// managementStepCount is the length of the cycle of manageStudy.
const managementStepCount = 6

// statisticsQuery has enough values to test the variance of their noise. The servers do not interpret its kind or definition.
var statisticsQuery = &v1.Query{Kind: "statistics/1", Definition: []byte("{}"), ValueCount: 515}

// manageStudy makes the next change of a fixed cycle.
func (r *run) manageStudy(ctx context.Context, random *rand.Rand) {
	switch r.managementCount.Load() % managementStepCount {
	case 0:
		r.requestQuery(ctx, r.researcher, r.managedStudy)
		r.closeAccount(ctx, random)
	case 1:
		r.amendConfig(ctx, random, v1.ReviewDecision_REVIEW_DECISION_REJECT, compensationBudget/2)
	case 2:
		// The budget pays at most one more round.
		r.amendConfig(ctx, random, v1.ReviewDecision_REVIEW_DECISION_APPROVE, 0)
		sleepUnlessCanceled(ctx, 2*time.Second)
	case 3:
		r.amendConfig(ctx, random, v1.ReviewDecision_REVIEW_DECISION_APPROVE, compensationBudget/2)
	case 4:
		r.excludePatient(ctx, random, r.reviewer, r.managedStudy)
		r.requestQuery(ctx, r.researcher, r.criteriaStudy)
	default:
		r.rollBackStudy(ctx, random, r.researcher, r.managedStudy)
		if r.archivedStudy != 0 {
			r.rollBackStudy(ctx, random, r.researcher, r.archivedStudy)
		}
	}
	sleepUnlessCanceled(ctx, time.Second)
	r.managementCount.Add(1)
}

// readStudy returns nil after a failure.
func (r *run) readStudy(ctx context.Context, id uint32) *v1.Study {
	study, err := r.auditor.GetStudy(ctx, id)
	r.reportFailure("read a study", err)
	return study
}

// amendConfig submits two configurations, tries to approve the replaced one, and decides on
// the other. Their budgets pay for one round and surplus.
func (r *run) amendConfig(ctx context.Context, random *rand.Rand, decision v1.ReviewDecision, surplus uint64) {
	study := r.readStudy(ctx, r.managedStudy)
	if study == nil {
		return
	}
	var reviews [2]*v1.Review
	for i := range reviews {
		config := proto.CloneOf(study.GetConfig())
		config.DurationMs, config.CohortSize = 1000+random.Uint32N(300), uint32(len(r.patients))<<random.IntN(10)
		config.ClipNorm, config.MaxWeight = 0.1+random.Float64(), 1+random.Uint32N(65535)
		config.DeviceLearningRate, config.FedAdam.LearningRate = 0.001+random.Float64(), 0.001+random.Float64()/10
		config.ReservesQueryCost = random.IntN(3) == 0
		roundCost := baseScope.Compensation * ((101*uint64(config.GetCohortSize()) + 99) / 100)
		config.CompensationBudget = study.GetCompensationPaid()[baseScope.Currency] + roundCost + surplus
		response, err := r.researcher.AmendTerms(ctx, &v1.AmendTermsRequest{StudyId: study.GetId(), Config: config})
		if r.reportFailure("amend the configuration", err); err != nil {
			return
		}
		reviews[i] = client.NewApproval(response.GetStudy())
	}
	r.recordForbiddenCall(func(observe client.CallOption) error {
		_, err := r.reviewer.ReviewStudy(ctx, reviews[0], observe)
		return err
	})
	reviews[1].Decision = decision
	r.sendReview(ctx, reviews[1])
}

// recordCommand runs send, which returns the position of its record.
func (r *run) recordCommand(study uint32, send func(observe client.CallOption) (uint64, error)) {
	event := trace.Command{Study: study}
	event.Call = r.recordCall(func(observe client.CallOption) (err error) {
		event.Position, err = send(observe)
		return err
	})
	trace.AppendEvent(r.trace, &r.trace.Commands, event)
}

func (r *run) requestQuery(ctx context.Context, owner *client.Client, study uint32) {
	if r.readStudy(ctx, study).GetPendingQuery() != nil {
		return
	}
	r.recordCommand(study, func(observe client.CallOption) (uint64, error) {
		return owner.RequestQuery(ctx, study, statisticsQuery, observe)
	})
}

// excludePatient names any earlier mandate. An exclusion is permanent, so only a quarter of the patients are candidates.
func (r *run) excludePatient(ctx context.Context, random *rand.Rand, caller *client.Client, study uint32) {
	mandates := selectRandomElement(random, r.patients[len(r.patients)/2:][:len(r.patients)/4]).listMandates(study)
	if len(mandates) == 0 {
		return
	}
	r.recordCommand(study, func(observe client.CallOption) (uint64, error) {
		return caller.ExcludeMandates(ctx, study, []uint32{selectRandomElement(random, mandates).index}, "Promise check.", observe)
	})
}

func (r *run) rollBackStudy(ctx context.Context, random *rand.Rand, owner *client.Client, study uint32) {
	head := r.readStudy(ctx, study).GetHeadVersion()
	if head == 0 {
		return
	}
	r.recordCommand(study, func(observe client.CallOption) (uint64, error) {
		version, err := owner.RollBackStudy(ctx, study, random.Uint64N(head), observe)
		return version.GetPinnedPosition(), err
	})
}
