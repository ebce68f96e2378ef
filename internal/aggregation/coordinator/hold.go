package coordinator

import (
	"context"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	minHoldTimeout = 50 * time.Millisecond
	// HoldRenewalInterval lets each held write wait for at least nine tenths of the longest hold.
	HoldRenewalInterval = node.LocalHoldTimeout / 10
	// longHoldClusterVersion is the first cluster version at which every replica accepts a hold above node.LocalHoldTimeout.
	longHoldClusterVersion = 4
	// exposedRoundTripCount round trips pass from the request for the sums until Publish is applied.
	exposedRoundTripCount = 3
	// A hold costs at most one round trip and a rejection four, so the first attempt is held if
	// minExpectedRevocationCount contributors are expected to revoke during its round trips.
	minExpectedRevocationCount = 0.3
	// maxStormAge is the longest time over which a round's exclusions are averaged. The mean over a long round would miss the start of a storm.
	maxStormAge = 10 * time.Second
)

func (p *publication) getMaxHoldTimeout() time.Duration {
	if p.config.View.GetPresence().ClusterVersion < longHoldClusterVersion {
		return node.LocalHoldTimeout
	}
	return p.GetTimeouts().GetHoldTimeout()
}

// holdFirstAttempt runs before the first sums are requested. It requests a hold if, at the round's rate
// of revocations, a rejection is probable. bitmapPassTime shows
// the delays of many aggregators and of busy links. See journal/decisions/publication-tail.md.
func (p *publication) holdFirstAttempt(ctx context.Context) error {
	roundTrip, c := p.GetTimeouts().RoundTrip, p.collection
	exposedTime := exposedRoundTripCount * max(roundTrip, p.bitmapPassTime)
	stormAge := min(time.Duration(max(p.study.GetConfig().GetDurationMs(), 1))*time.Millisecond, maxStormAge)
	expectedCount := float64(c.uncovered.GetCardinality()) * exposedTime.Seconds() / stormAge.Seconds()
	// A hold that ends before Publish would delay revocations for nothing. bitmapPassTime may include a timeout, which does not recur.
	attemptTime := max(exposedRoundTripCount*roundTrip, p.firstAttemptTime)
	if expectedCount < minExpectedRevocationCount || attemptTime > p.getMaxHoldTimeout() {
		return nil
	}
	// A sum and a model can take several times as long as the bitmaps, and Publish ends the hold early.
	return p.requestHold(ctx, roaring.AndNot(roaring.Or(c.uniteAccepted(), c.findOrphans()), c.uncovered), max(attemptTime, 2*exposedRoundTripCount*p.bitmapPassTime))
}

// requestHold asks the leader to delay revocations of the manifest's mandates for one more attempt.
// After a retry that outlasted the longest hold, it renews the hold. A held write keeps its deadline,
// so the attempt is then rejected only for a revocation that has arrived about one hold before Publish.
func (p *publication) requestHold(ctx context.Context, manifest *roaring.Bitmap, attemptTime time.Duration) error {
	maxTimeout := p.getMaxHoldTimeout()
	timeout := min(minHoldTimeout<<(max(p.attemptCount, 1)-1)+2*attemptTime, maxTimeout)
	request := &fedfencev1.HoldRequest{
		StudyId: p.studyID, Epoch: p.study.GetEpoch(), Round: p.round.GetNumber(),
		Manifest: consent.MarshalBitmap(manifest), TimeoutMs: uint32(timeout.Milliseconds()),
	}
	p.collection.phases.endPhase("compute")
	response, err := p.getEnvironment().RequestHold(ctx, request)
	p.collection.phases.endPhase("hold")
	if err != nil {
		return fmt.Errorf("hold: %w", err)
	}
	if response.GetRejection() != nil {
		return rejectionError{response.GetRejection()}
	}
	if p.attemptCount > 1 && attemptTime > maxTimeout {
		p.stopHoldRenewal = p.config.Environment.RenewHold(ctx, request)
	}
	if err := p.addUncoveredMandates(response.GetUncovered()); err != nil || p.attemptCount > 0 {
		return err
	}
	// Most first attempts end long before timeout, so they keep the mandates that have not yet expired.
	uncovered, timeMs := p.collection.uncovered, p.round.GetCloseTimeMs()+p.getDelayMs()
	uncovered.AndNot(roaring.AndNot(p.findUncovered(uncovered, timeMs+timeout.Milliseconds()), p.findUncovered(uncovered, timeMs)))
	return nil
}
