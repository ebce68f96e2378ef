package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	// timeoutPerParameter allows for copying and packing a sum on a busy machine.
	timeoutPerParameter = 200 * time.Nanosecond
	// subtractionTimeoutPerParameter allows for an update that is read from disk at 200 MB/s.
	subtractionTimeoutPerParameter = 10 * time.Nanosecond
	// maxPassCount bounds the passes of one collection beyond two per aggregator that drops out: one for its mirror's holdings, and one for their adoption.
	maxPassCount = 5
	// maxTimeoutDoublingCount bounds the growth of a ready aggregator's timeout while a share is awaited.
	maxTimeoutDoublingCount = 2
)

// partialAggregate is the latest reply of one aggregator. Only the aggregator computes
// its sum and the changes of that sum, so each sum stays tied to its contributors.
type partialAggregate struct {
	peer                                      view.Peer
	response                                  *fedfencev1.CollectResponse
	contributors, accepted, excluded, clipped *roaring.Bitmap
	// copies are the mandates that the aggregator could adopt.
	copies *roaring.Bitmap
	// summands are the replies whose sums add up to that of contributors: a whole one, and then differences.
	summands []*fedfencev1.CollectResponse
}

func parsePartial(previous partialAggregate, response *fedfencev1.CollectResponse) (partialAggregate, error) {
	if err := resolveBitmapReferences(previous.response, response); err != nil {
		return previous, err
	}
	if len(response.GetSurplus()) == 0 {
		response.Surplus = previous.response.GetSurplus()
	}
	var errs []error
	parse := func(data []byte) *roaring.Bitmap {
		bitmap, err := consent.ParseBitmap(data)
		errs = append(errs, err)
		return bitmap
	}
	p := partialAggregate{
		peer: previous.peer, response: response, contributors: parse(response.GetContributors()), copies: parse(response.GetCopies()),
		accepted: parse(response.GetAccepted()), excluded: parse(response.GetExcluded()), clipped: parse(response.GetClipped()),
	}
	if response.GetIsDifference() {
		p.summands = previous.summands
	}
	if len(response.GetSum())+len(response.GetPackedSum()) > 0 {
		p.summands = append(p.summands, response)
	}
	return p, errors.Join(errs...)
}

// collection gathers the aggregators' shares of one round.
type collection struct {
	environment Environment
	study       *fedfencev1.Study
	links       *node.LinkHealth
	// prepareSums, unless nil, runs after a pass that fetched only bitmaps. It may add to uncovered.
	prepareSums func(context.Context) error
	// partials are sorted by aggregator name. An aggregator that fails to answer moves to dropped.
	partials, dropped []partialAggregate
	// uncovered are the mandates that the ledger or an aggregator found not to cover the round.
	uncovered *roaring.Bitmap
	// surplus are accepted mandates that exceed the cohort, as they can after a loss of quota state.
	surplus *roaring.Bitmap
	// outliers are the other accepted mandates that are left out, for their statistics.
	outliers *roaring.Bitmap
	// failedAdoptions are the mandates that a mirror was asked to adopt, and did not.
	failedAdoptions *roaring.Bitmap
	// readyCount is the number of aggregators that were ready at the start.
	readyCount int
	// awaitCount is the number of the round's earlier collections that lacked a share.
	awaitCount int
	// weightCap is that of every sum in partials, or 0.
	weightCap uint32
	// deadline, unless it is zero, ends the calls that still make progress.
	deadline time.Time
	// failedSumNames are the aggregators that reported accepted updates, and then did not deliver a sum.
	failedSumNames []string
	// tally and accepted cache uniteTallies and uniteAccepted until the next pass.
	tally    *roundcount.Tally
	accepted *roaring.Bitmap
	phases   *phaseTimer
}

func newCollection(environment Environment, study *fedfencev1.Study, presence view.Presence) *collection {
	c := &collection{
		environment: environment, study: study, links: new(node.LinkHealth), readyCount: len(presence.ListReady()),
		uncovered: roaring.New(), surplus: roaring.New(), outliers: roaring.New(), failedAdoptions: roaring.New(),
	}
	for _, peer := range presence.Aggregators {
		c.partials = append(c.partials, partialAggregate{peer: peer, accepted: roaring.New(), copies: roaring.New()})
	}
	return c
}

// countUnreachable returns the number of ready aggregators that were left out.
func (c *collection) countUnreachable() int {
	count := c.readyCount
	for _, p := range c.partials {
		if p.peer.IsReady() {
			count--
		}
	}
	return count
}

// collectShares asks until it has sums with disjoint contributors. A mandate accepted
// by several aggregators is kept by the one with the lowest name, so the first
// pass fetches only bitmaps, to learn of the overlap without moving any sum twice.
func (c *collection) collectShares(ctx context.Context) error {
	bitmapsOnly := len(c.partials) > 1 && c.partials[0].response == nil
	for range maxPassCount + 2*len(c.partials) {
		processIDs := c.listProcessIDs()
		stable, err := c.runPass(ctx, bitmapsOnly, processIDs)
		// Only the next pass has what a process that did not answer has sent to others.
		hasAllHoldings := len(c.partials) == 0 || c.hasRepliesOf(processIDs)
		stable = stable && hasAllHoldings
		if err != nil || bitmapsOnly && hasAllHoldings && c.uniteAccepted().IsEmpty() && c.findOrphans().IsEmpty() {
			return err
		}
		if bitmapsOnly && hasAllHoldings && c.isBelowThreshold() {
			return errBelowThreshold
		}
		if bitmapsOnly && c.prepareSums != nil {
			if err := c.prepareSums(ctx); err != nil {
				return err
			}
		}
		isLimited := c.limitContributors()
		if hasOtherOutliers := c.updateOutliers(); !bitmapsOnly && stable && !isLimited && !hasOtherOutliers && !c.updateWeightCap() {
			return nil
		}
		bitmapsOnly = false
	}
	return errors.New("the aggregators' accepted sets keep changing after the round closed")
}

// listProcessIDs returns the processes that are expected to answer the next pass.
func (c *collection) listProcessIDs() (processIDs []uint64) {
	for _, p := range c.partials {
		processID := p.response.GetProcessId()
		if p.response == nil && p.peer.IsReady() {
			processID = p.peer.ProcessID
		}
		if processID != 0 {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

// hasRepliesOf reports whether each of processIDs has answered the last pass.
func (c *collection) hasRepliesOf(processIDs []uint64) bool {
	answeredIDs := c.listProcessIDs()
	return !slices.ContainsFunc(processIDs, func(processID uint64) bool { return !slices.Contains(answeredIDs, processID) })
}

// unitePartials returns the union of one bitmap of each partial.
func unitePartials(partials []partialAggregate, getBitmap func(partialAggregate) *roaring.Bitmap) *roaring.Bitmap {
	bitmaps := make([]*roaring.Bitmap, len(partials))
	for i, p := range partials {
		bitmaps[i] = getBitmap(p)
	}
	return consent.UniteBitmaps(bitmaps...)
}

// uniteAccepted returns a bitmap that the caller must not modify.
func (c *collection) uniteAccepted() *roaring.Bitmap {
	if c.accepted == nil {
		c.accepted = unitePartials(c.partials, func(p partialAggregate) *roaring.Bitmap { return p.accepted })
	}
	return c.accepted
}

// findOrphans returns the mandates whose updates only mirrors can supply, because their aggregator has dropped out or restarted.
func (c *collection) findOrphans() *roaring.Bitmap {
	copies := unitePartials(c.partials, func(p partialAggregate) *roaring.Bitmap { return p.copies })
	return roaring.AndNot(roaring.AndNot(copies, c.uniteAccepted()), c.failedAdoptions)
}

// limitContributors adds a uniform sample of the accepted mandates to surplus, so that at most
// 101% of the cohort size remain, rounded up. It reports whether it added any.
func (c *collection) limitContributors() bool {
	remaining := roaring.AndNot(c.uniteAccepted(), roaring.Or(c.uncovered, c.surplus))
	limit := consent.GetMaxContributorCount(c.study.GetConfig())
	if remaining.GetCardinality() <= limit {
		return false
	}
	mandates := remaining.ToArray()
	random := rand.New(rand.NewPCG(uint64(c.study.GetId()), c.study.GetLastRound().GetOpenPosition()))
	for _, index := range random.Perm(len(mandates))[limit:] {
		c.surplus.Add(mandates[index])
	}
	return true
}

// runPass replaces all partials. It reports whether the accepted sets from which it
// derived its requests still hold: they change when an aggregator drops out or restarts.
// It asks the first mirror of each orphan to adopt it.
func (c *collection) runPass(ctx context.Context, bitmapsOnly bool, processIDs []uint64) (stable bool, err error) {
	calls := make([]CollectCall, len(c.partials))
	claimed := []*roaring.Bitmap{roaring.FastOr(c.uncovered, c.surplus, c.outliers)}
	orphans, adoptions := c.findOrphans(), make([]*roaring.Bitmap, len(c.partials))
	var names []string
	for _, p := range c.partials {
		names = append(names, p.peer.Name)
	}
	var remainingTime time.Duration
	if !c.deadline.IsZero() {
		remainingTime = c.deadline.Sub(c.environment.ReadClock())
	}
	for i, p := range c.partials {
		adoptions[i] = roaring.And(orphans, p.copies)
		orphans.AndNot(p.copies)
		p.accepted.Or(adoptions[i])
		claimed = append(claimed, p.accepted)
	}
	c.accepted = nil
	for i, omitted := range consent.FindOverlaps(claimed...)[1:] {
		p := c.partials[i]
		timeout := c.getTimeout(p, omitted.GetCardinality()+adoptions[i].GetCardinality(), bitmapsOnly)
		calls[i] = CollectCall{Peer: p.peer, Timeout: timeout, MaxDuration: max(timeout, remainingTime), Request: &fedfencev1.CollectRequest{
			StudyId: c.study.GetId(), Round: c.study.GetLastRound().GetNumber(), Adopted: consent.MarshalBitmap(adoptions[i]), Aggregators: names,
			Omitted: consent.MarshalBitmap(omitted), BitmapsOnly: bitmapsOnly, AcceptsPackedSum: true, WeightCap: c.weightCap,
			CollectedProcessIds: processIDs, AcceptsBitmapReferences: true, KnownBitmapHashes: hashBitmaps(p.response), OmitsSurplus: len(p.response.GetSurplus()) > 0,
		}}
		if len(p.summands) > 0 {
			calls[i].Request.BaseContributors, calls[i].Request.BaseProcessId = p.response.GetContributors(), p.response.GetProcessId()
		}
	}
	c.phases.endPhase("compute")
	responses := c.environment.CollectShares(ctx, calls)
	if bitmapsOnly {
		c.phases.endPhase("bitmaps")
	} else {
		c.phases.endPhase("sums")
	}
	if err := ctx.Err(); err != nil {
		return false, err
	}
	stable = true
	var partials []partialAggregate
	for i, response := range responses {
		if response == nil {
			if p := c.partials[i]; !p.accepted.IsEmpty() {
				stable, c.failedSumNames = false, append(c.failedSumNames, p.peer.Name)
			}
			c.dropped = append(c.dropped, c.partials[i])
			continue
		}
		// Only the first release sends no process ID. It ignores a round's query, so its devices have trained instead.
		if response.GetProcessId() == 0 && c.study.GetLastRound().GetQuery() != nil {
			response = &fedfencev1.CollectResponse{Tally: response.GetTally()}
		}
		p, err := parsePartial(c.partials[i], response)
		if err != nil {
			return false, fmt.Errorf("reply of %s: %w", p.peer.Name, err)
		}
		stable = stable && p.accepted.Equals(c.partials[i].accepted)
		c.uncovered.Or(p.excluded)
		c.failedAdoptions.Or(roaring.AndNot(adoptions[i], p.accepted))
		partials = append(partials, p)
	}
	c.partials, c.tally = partials, nil
	return (stable || len(calls) == 1) && c.findOrphans().IsEmpty(), nil
}

func (c *collection) getTimeout(p partialAggregate, subtractedCount uint64, bitmapsOnly bool) time.Duration {
	timeouts := c.links.GetTimeouts(p.peer.Name)
	timeout := timeouts.GetCollectTimeout()
	if p.peer.IsReady() {
		timeout <<= min(c.awaitCount, maxTimeoutDoublingCount)
	} else if p.response == nil && c.awaitCount == 0 {
		timeout = timeouts.GetSilentCollectTimeout()
	}
	// A ready aggregator sends even its bitmaps only after the subtraction that is in progress.
	if bitmapsOnly && !p.peer.IsReady() {
		return timeout
	}
	for weight, count := range p.response.GetWeightCounts() {
		if c.weightCap > 0 && weight > c.weightCap {
			subtractedCount += uint64(count)
		}
	}
	// A payload has 2 bytes for each value of the sum, which has several for a statistic.
	valueCount := tensor.NewRoundFormat(c.study).GetPayloadSize() / 2
	return timeout + time.Duration(valueCount)*(timeoutPerParameter+time.Duration(subtractedCount)*subtractionTimeoutPerParameter)
}
