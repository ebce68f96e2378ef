package coordinator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	// minPublicationWindowMs is the least time after its close in which a round
	// may still be published. A longer round has its own duration.
	minPublicationWindowMs = 30_000
	// abortDelayMs is how long after its close a round with too few contributors
	// waits for ready aggregators that did not answer.
	abortDelayMs = 3_000
	// publicationReserveMs is the end of the publication window, which is left for publishing the shares that have arrived.
	publicationReserveMs = 5_000
	// maxAttemptCount bounds the Publish entries of one step. The next step collects and stages whole sums again.
	maxAttemptCount = 32
	// A coordinator whose attempts are rejected despite their holds declines the study after minRejectionTimeout.
	// A successor must repeat the first attempt, so it also waits for rejectionTimeoutFactor times that attempt's duration.
	minRejectionTimeout, rejectionTimeoutFactor = 8 * time.Second, 4
	// minAttemptCount attempts are made even past the publication deadline.
	minAttemptCount = 8
)

// publication is one run at ending a closed round.
//
// Two facts make its result safe. The model is computed from the replies of aggregators with
// disjoint contributors, which ties the sum to the manifest. The ledger accepts
// Publish only if every mandate in the manifest covers the round at that entry,
// which ties the manifest to consent. The hold adds only progress: without it,
// revocations that arrive faster than one per attempt would reject every attempt.
//
// A rejected design fixes the manifest with a ledger entry before the model is
// computed. It needs no hold, but acknowledges revocations and then publishes
// versions that include them.
type publication struct {
	*Driver
	study        *fedfencev1.Study
	round        *fedfencev1.Round
	collection   *collection
	parent       *tensor.Parent
	aggregate    *aggregate
	attemptCount uint32
	// counts are those of the last collection, or nil.
	counts *fedfencev1.RoundCounts
	// turnUpdate is nil before the first attempt. It gives a turn to the holders of turnMandates.
	turnUpdate   *fedfencev1.TurnUpdate
	turnMandates *roaring.Bitmap
	// stopHoldRenewal is never nil, and may be called repeatedly.
	stopHoldRenewal func()
	// holders have staged the last candidate, and the summands of its derivation.
	holders       []*fedfencev1.ModelHolder
	summandHashes [][]byte
	// collectionTime is the duration of all collections, and bitmapPassTime that of the pass without sums.
	collectionTime, bitmapPassTime time.Duration
}

// finishRound publishes or aborts the study's closed round.
func (d *Driver) finishRound(ctx context.Context, study *fedfencev1.Study) (err error) {
	defer func() {
		if err == nil {
			d.discardNoise()
		}
	}()
	presence := d.config.View.GetPresence()
	p := &publication{
		Driver: d, study: study, round: study.GetLastRound(), stopHoldRenewal: func() {},
		collection: newCollection(d.getEnvironment(), study, presence.RestrictToCoordinator(d.config.Name)),
	}
	if p.isOverdue() {
		return p.abortRound(ctx, consent.ReasonDeadlineMissed)
	}
	p.startPhaseTimer()
	if p.awaitsUnlistedAggregators(presence) {
		return awaitError{errors.New("awaiting the aggregators that have not yet reached the new ledger leader")}
	}
	if d.awaitedRound != p.round.GetNumber() {
		d.awaitedRound, d.awaitCount = p.round.GetNumber(), 0
	}
	p.collection.links, p.collection.awaitCount = d.config.Links, d.awaitCount
	p.collection.deadline = d.config.Environment.ReadClock().Add(time.Duration(p.getRemainingMs()-publicationReserveMs) * time.Millisecond)
	file, err := d.getEnvironment().FetchParentModel(ctx, p.round)
	if err != nil {
		return localError{fmt.Errorf("fetch version %d: %w", p.round.GetParentVersion(), err)}
	}
	if p.parent, err = tensor.ParseParent(file); err != nil {
		return fmt.Errorf("parse version %d: %w", p.round.GetParentVersion(), err)
	}
	if err := d.prepareNoise(study); err != nil {
		return err
	}
	p.aggregate = newAggregate(tensor.NewRoundFormat(study), d.noise.values)
	// An earlier report would move the study while this coordinator publishes the shares that it has.
	defer p.recordSumOutcomes()
	if err := p.repeatAttempts(ctx); err != nil {
		return err
	}
	p.logPhases(ctx)
	p.updateCohortLimit()
	p.reportLoss()
	return nil
}

func (p *publication) repeatAttempts(ctx context.Context) error {
	var declineTime time.Time
	for {
		startedAt := p.config.Environment.ReadClock()
		manifest, err := p.attemptPublish(ctx)
		p.stopHoldRenewal()
		p.collection.phases.endPhase("commit")
		attemptTime := p.config.Environment.ReadClock().Sub(startedAt)
		p.config.Logger.Debug("publication attempt ended", "study_id", p.studyID, "round", p.round.GetNumber(), "duration", attemptTime, "error", err)
		if manifest != nil && p.attemptCount == 1 {
			p.firstAttemptTime = attemptTime - p.bitmapPassTime
		}
		var rejection rejectionError
		if !errors.As(err, &rejection) || rejection.GetReason() != fedfencev1.RejectionReason_REJECTION_REASON_MANDATE_NOT_COVERING ||
			p.attemptCount == maxAttemptCount || p.attemptCount >= minAttemptCount && p.isOverdue() {
			return err
		}
		if err := p.addUncoveredMandates(rejection.GetUncovered()); err != nil {
			return err
		}
		if p.attemptCount == 1 {
			declineTime = startedAt.Add(max(minRejectionTimeout, rejectionTimeoutFactor*attemptTime))
		} else if p.attemptCount > 2 && !startedAt.Add(attemptTime).Before(declineTime) {
			// The attempts continue, so the round can still be published if no other aggregator takes the study.
			p.declineStudy(p.study)
		}
		if err := p.requestHold(ctx, manifest, attemptTime); err != nil {
			return err
		}
	}
}

func (p *publication) isOverdue() bool { return p.getRemainingMs() < 0 }

// getRemainingMs returns the time until the publication deadline.
func (p *publication) getRemainingMs() int64 {
	return max(int64(p.study.GetConfig().GetDurationMs()), minPublicationWindowMs) - p.getDelayMs()
}

// getDelayMs returns the time since the round closed.
func (p *publication) getDelayMs() int64 {
	timeMs, _ := p.config.View.GetTime(p.config.Environment.ReadClock())
	return timeMs - p.round.GetCloseTimeMs()
}

// getRoundAge returns the time since the round opened.
func (p *publication) getRoundAge() time.Duration {
	return time.Duration(p.round.GetCloseTimeMs()-p.round.GetOpenTimeMs()+p.getDelayMs()) * time.Millisecond
}

// attemptPublish collects, and then proposes Publish or AbortRound. It returns the manifest that it proposed.
func (p *publication) attemptPublish(ctx context.Context) (*roaring.Bitmap, error) {
	startTime := p.config.Environment.ReadClock()
	p.collection.prepareSums = func(ctx context.Context) error {
		// A collection that will be repeated needs neither sums nor a hold.
		if err := p.checkMissingShares(startTime, false); err != nil {
			return err
		}
		p.bitmapPassTime = p.config.Environment.ReadClock().Sub(startTime)
		return p.holdFirstAttempt(ctx)
	}
	collectErr := p.collection.collectShares(ctx)
	if collectErr != nil && !errors.Is(collectErr, errBelowThreshold) {
		return nil, fmt.Errorf("collect: %w", collectErr)
	}
	p.collectionTime += p.config.Environment.ReadClock().Sub(startTime)
	if p.hasStalledSince(startTime) || p.config.View.GetStudy(p.studyID).GetEpoch() != p.study.GetEpoch() {
		// The calls of a paused, isolated or replaced coordinator fail on healthy links too.
		p.collection.failedSumNames = nil
	}
	result := p.aggregate
	if err := result.replacePartials(p.collection.partials); err != nil {
		return nil, err
	}
	if collectErr != nil {
		result.manifest = p.collection.uniteCovered() // It has no sum, and checkThreshold rejects it.
	}
	counts := p.countMandates(result.manifest)
	p.counts = counts
	// A full cohort has no room for further updates.
	if err := p.checkMissingShares(startTime, counts.GetLost() > 0 && p.collection.surplus.IsEmpty()); err != nil {
		return nil, err
	}
	if reason := checkThreshold(p.study, result.manifest.GetCardinality()); reason != "" {
		if counts.GetOutliers() > 0 {
			reason += fmt.Sprintf(", without %d whose statistics are outliers", counts.GetOutliers())
		}
		if unreachableCount := p.collection.countUnreachable(); unreachableCount > 0 && p.getDelayMs() < abortDelayMs {
			return nil, awaitError{fmt.Errorf("%s, and %d ready aggregators did not answer", reason, unreachableCount)}
		}
		return nil, p.abortRound(ctx, reason)
	}
	model, err := p.computeModel()
	if err != nil {
		return nil, p.abortRound(ctx, err.Error())
	}
	modelHash := sha256.Sum256(model)
	p.collection.phases.endPhase("compute")
	holders, err := p.stageModel(ctx, model, modelHash[:])
	p.collection.phases.endPhase("stage")
	if err != nil {
		return nil, err
	}
	p.stopHoldRenewal() // A renewal after Publish would delay writes for nothing.
	p.attemptCount++
	clippedShare := p.measureClippedShare()
	publish := &fedfencev1.Publish{
		StudyId: p.studyID, Epoch: p.study.GetEpoch(), Round: p.round.GetNumber(), ParentVersion: p.round.GetParentVersion(),
		ModelHash: modelHash[:], ModelHolders: holders,
		Manifest: consent.MarshalBitmap(result.manifest), TotalWeight: result.totalWeight, Counts: p.getLedgerCounts(),
		Charge: p.noise.charge, MaxScaleExponent: p.study.GetConfig().GetMaxScaleExponent(),
		QueryPosition: p.round.GetQuery().GetPosition(), WeightCap: p.collection.weightCap, ContributorEstimate: result.estimate,
		Arrivals: p.countArrivals(), TurnUpdate: p.newTurnUpdate(),
		ClippedShare: clippedShare, NextClipNorm: tensor.AdaptClipNorm(p.study.GetConfig(), clippedShare),
	}
	p.collection.phases.endPhase("compute")
	return result.manifest, p.commitCommand(ctx, &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: publish}})
}

// computeModel returns the version for p.aggregate, and sets its estimate.
func (p *publication) computeModel() ([]byte, error) {
	result, adam := p.aggregate, tensor.DecayFedAdam(p.study.GetConfig().GetFedAdam(), p.round.GetParentVersion())
	result.estimate = p.estimateContributors()
	return p.parent.ComputeChild(p.round.GetQuery(), result.sum, result.getDivisor(), result.format, adam)
}

// findUncovered returns those of mandates that do not cover the round at timeMs in the view.
func (p *publication) findUncovered(mandates *roaring.Bitmap, timeMs int64) *roaring.Bitmap {
	return p.config.View.FindUncovered(p.studyID, mandates, consent.ConvertRoundFromProto(p.round), timeMs)
}

// countExpired counts the excluded mandates that the view has as active, and that expire at the latest during a hold.
func (p *publication) countExpired(excluded *roaring.Bitmap) uint32 {
	countUncovered := func(timeMs int64) uint64 { return p.findUncovered(excluded, timeMs).GetCardinality() }
	uncoveredCount := countUncovered(p.round.GetCloseTimeMs() + p.getDelayMs() + p.getMaxHoldTimeout().Milliseconds())
	// The view may apply a revocation between the two reads.
	return uint32(uncoveredCount - min(countUncovered(0), uncoveredCount))
}

func (p *publication) addUncoveredMandates(data []byte) error {
	uncovered, err := consent.ParseBitmap(data)
	if err != nil {
		return fmt.Errorf("uncovered mandates from the ledger: %w", err)
	}
	p.collection.uncovered.Or(uncovered)
	return nil
}

func (p *publication) abortRound(ctx context.Context, reason string) error {
	p.config.Logger.Info("aborting round", "study_id", p.studyID, "round", p.round.GetNumber(), "reason", reason)
	return p.commitCommand(ctx, &fedfencev1.Command{Kind: &fedfencev1.Command_AbortRound{AbortRound: &fedfencev1.AbortRound{
		StudyId: p.studyID, Epoch: p.study.GetEpoch(), Round: p.round.GetNumber(), Reason: reason, Counts: p.getLedgerCounts(), Arrivals: p.countArrivals(), TurnUpdate: p.newTurnUpdate(),
	}}})
}
