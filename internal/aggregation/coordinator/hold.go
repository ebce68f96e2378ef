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
)

func (p *publication) getMaxHoldTimeout() time.Duration {
	if p.config.View.GetPresence().ClusterVersion < longHoldClusterVersion {
		return node.LocalHoldTimeout
	}
	return p.GetTimeouts().GetHoldTimeout()
}

// holdFirstAttempt runs before the first sums are requested. It requests a hold if, at the round's rate
// of revocations, distance alone would probably cause a rejection. See journal/decisions/round-trips.md.
func (p *publication) holdFirstAttempt(ctx context.Context) error {
	exposedTime, c := exposedRoundTripCount*p.GetTimeouts().RoundTrip, p.collection
	expectedCount := float64(c.uncovered.GetCardinality()) * float64(exposedTime.Milliseconds()) / float64(max(p.study.GetConfig().GetDurationMs(), 1))
	// A hold that ends before Publish would delay revocations for nothing.
	attemptTime := max(exposedTime, p.firstAttemptTime)
	if expectedCount < minExpectedRevocationCount || attemptTime > p.getMaxHoldTimeout() {
		return nil
	}
	return p.requestHold(ctx, roaring.AndNot(c.uniteAccepted(), c.uncovered), attemptTime)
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
	response, err := p.config.Environment.RequestHold(ctx, request)
	if err != nil {
		return fmt.Errorf("hold: %w", err)
	}
	if response.GetRejection() != nil {
		return rejectionError{response.GetRejection()}
	}
	if p.attemptCount > 1 && attemptTime > maxTimeout {
		p.stopHoldRenewal = p.config.Environment.RenewHold(ctx, request)
	}
	return p.addUncoveredMandates(response.GetUncovered())
}
