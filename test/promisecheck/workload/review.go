package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// privateCharge is the private study's initial and highest charge.
const privateCharge = 50_000_000

// reviewStepCount is the length of the cycle of reviewPrivateStudy.
const reviewStepCount = 7

// reviewPrivateStudy makes the next change of a fixed cycle. Each cycle adds less
// budget than its rounds can spend, so patients keep exhausting it.
func (r *run) reviewPrivateStudy(ctx context.Context, random *rand.Rand) {
	id := r.privateStudy
	amend := func(decision v1.ReviewDecision, isEditorial bool, edit func(*protocol.Terms)) {
		r.amendTerms(ctx, r.owner.client, &v1.Review{StudyId: id, Decision: decision, Editorial: isEditorial}, edit)
	}
	const approve, faultDuration = v1.ReviewDecision_REVIEW_DECISION_APPROVE, 1500 * time.Millisecond
	switch r.reviewCount.Load() % reviewStepCount {
	case 0:
		amend(v1.ReviewDecision_REVIEW_DECISION_REJECT, false, func(terms *protocol.Terms) { terms.Privacy.Budget *= 2 })
	case 1:
		amend(approve, true, func(terms *protocol.Terms) { terms.Texts[0].Title += "." })
	case 2:
		r.sendReview(ctx, &v1.Review{StudyId: id, Decision: v1.ReviewDecision_REVIEW_DECISION_SUSPEND})
		// The owner cannot end a suspension.
		_, _ = r.owner.client.SetStudyState(ctx, id, v1.StudyState_STUDY_STATE_ACTIVE, 0)
		sleepUnlessCanceled(ctx, faultDuration)
		sendGrants := selectRandomElement(random, r.batchPatients).prepareGrantBurst(ctx, id)
		sendGrants()
		r.sendReview(ctx, &v1.Review{StudyId: id, Decision: v1.ReviewDecision_REVIEW_DECISION_REINSTATE})
		sendGrants()
	case 3:
		// The remainder of an exhausted budget suffices for this charge.
		amend(approve, false, func(terms *protocol.Terms) { terms.Privacy.Charge = privateCharge / 2 })
	case 4:
		r.reportFailure("revoke the owner", r.revokeOwner(ctx))
		sleepUnlessCanceled(ctx, faultDuration)
		r.reportFailure("issue the owner's credential", r.issueOwnerCredential(ctx))
	case 5:
		amend(approve, false, func(terms *protocol.Terms) {
			terms.Privacy = protocol.Privacy{Budget: terms.Privacy.Budget + 3*privateCharge, Charge: privateCharge}
		})
	default:
		r.rollBackStudy(ctx, random, r.owner.client, id)
		r.excludePatient(ctx, random, r.reviewer, id)
		r.requestQuery(ctx, r.owner.client, id)
	}
	sleepUnlessCanceled(ctx, time.Second)
	r.reviewCount.Add(1)
}

// prepareGrantBurst signs many grants, and returns a function that sends them all.
func (p *patient) prepareGrantBurst(ctx context.Context, study uint32) (sendGrants func()) {
	grants := make([]*v1.SignedPayload, 80)
	for i := range grants {
		grants[i] = requireNoError(client.Sign(p.newGrant(study, baseScope, defaultLifetime+time.Duration(i)*time.Second), p.key))
	}
	return func() {
		var senders sync.WaitGroup
		for _, grant := range grants {
			senders.Go(func() { p.sendWrite(ctx, grant) })
		}
		senders.Wait()
	}
}

// changeStudy amends the scope or the description of one study, or pauses it, and restores it later.
func (r *run) changeStudy(ctx context.Context, random *rand.Rand) {
	id := r.amendedStudy
	if random.IntN(4) == 0 {
		_, _ = r.researcher.SetStudyState(ctx, id, v1.StudyState_STUDY_STATE_PAUSED, 0)
		sleepUnlessCanceled(ctx, 2*time.Second)
		_, _ = r.researcher.SetStudyState(ctx, id, v1.StudyState_STUDY_STATE_ACTIVE, time.Now().Add(time.Second).UnixMilli())
		return
	}
	changed := newTerms(selectRandomElement(random, variedScopes))
	if random.IntN(4) == 0 {
		changed = newTerms(baseScope)
		changed.Texts[0].Description = "Licensed to insurers."
	}
	for _, next := range []*protocol.Terms{changed, newTerms(baseScope)} {
		r.amendTerms(ctx, r.researcher, &v1.Review{StudyId: id, Decision: v1.ReviewDecision_REVIEW_DECISION_APPROVE}, func(terms *protocol.Terms) {
			next.MinContributorCount = terms.MinContributorCount
			*terms = *next
		})
		sleepUnlessCanceled(ctx, 1500*time.Millisecond)
	}
}

// amendTerms submits the result of edit on the current terms, and sends review for it.
func (r *run) amendTerms(ctx context.Context, owner *client.Client, review *v1.Review, edit func(*protocol.Terms)) {
	current := r.currentTerms[review.GetStudyId()].Load()
	terms := requireNoError(protocol.ParseTerms(current.GetDocument()))
	edit(terms)
	next := requireNoError(client.EncodeTerms(current.GetVersion()+1, terms))
	response, err := owner.AmendTerms(ctx, &v1.AmendTermsRequest{StudyId: review.GetStudyId(), Terms: next})
	r.reportFailure("amend terms", err)
	hash := protocol.ComputeTermsHash(next.GetDocument())
	review.TermsHash, review.Config = hash[:], response.GetStudy().GetPendingConfig()
	r.sendReview(ctx, review)
}

func (r *run) sendReview(ctx context.Context, review *v1.Review) {
	study, err := r.reviewer.ReviewStudy(ctx, review)
	if r.reportFailure(review.GetDecision().String(), err); err == nil {
		r.currentTerms[review.GetStudyId()].Store(study.GetTerms())
	}
}

// reportFailure records an incident unless err, the result of an authorized call, is nil.
func (r *run) reportFailure(operation string, err error) {
	if err != nil {
		r.trace.AddIncident("%s: %v", operation, err)
	}
}
