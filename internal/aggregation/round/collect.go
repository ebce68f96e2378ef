package round

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// ErrRoundEnded is the error of a collection after the round's Publish or AbortRound.
var ErrRoundEnded = errors.New("the round has ended")

// CollectShare closes a round here and returns this aggregator's share of it, without
// the updates that do not cover the round in the view and those that the request
// omits. It answers also from a stale view, because the ledger checks the manifest.
func (a *Aggregator) CollectShare(request *fedfencev1.CollectRequest) (*fedfencev1.CollectResponse, error) {
	omitted, err := consent.ParseBitmap(request.GetOmitted())
	if err != nil {
		return nil, fmt.Errorf("omitted: %w", err)
	}
	base, err := consent.ParseBitmap(request.GetBaseContributors())
	if err != nil {
		return nil, fmt.Errorf("base_contributors: %w", err)
	}
	adopted, err := consent.ParseBitmap(request.GetAdopted())
	if err != nil {
		return nil, fmt.Errorf("adopted: %w", err)
	}
	// Another process may have accepted other updates for the same mandates.
	if request.GetBaseProcessId() != a.config.ProcessID {
		base.Clear()
	}
	key, collectedNames := mirror.GetRoundKey(request), request.GetAggregators()
	if len(collectedNames) == 0 {
		// A coordinator of a release without mirrors drops a silent aggregator, and asks for no adoption. It does
		// remove overlaps, so every copy joins this share, and those that arrive from now on count as late.
		collectedNames = []string{a.config.Name}
		adopted, _ = a.replicator.ListHoldings(key, collectedNames)
	}
	study, r := a.getOpenRound(request.GetStudyId())
	if request.GetRound() > study.GetLastRound().GetNumber() {
		// The view has not reached the round, so nothing was accepted for it, and no copy can be adopted yet.
		copies, tallies := a.replicator.ListHoldings(key, collectedNames)
		tallies = append(tallies, &fedfencev1.ShareTally{Accepted: consent.MarshalBitmap(copies)})
		return &fedfencev1.CollectResponse{Tally: mergeTallies(key, tallies), Copies: consent.MarshalBitmap(copies), ProcessId: a.config.ProcessID}, nil
	}
	if r == nil || r.info.GetNumber() != request.GetRound() {
		return nil, ErrRoundEnded
	}
	r.mu.Lock()
	r.requestedAdoptions.Or(adopted)
	r.mu.Unlock()
	a.replicator.AdoptCopies(key, adopted)
	copies, tallies := a.replicator.ListHoldings(key, collectedNames)
	reportedCopies, reportedTallies := a.replicator.ListHoldings(key, collectedNames, request.GetCollectedProcessIds()...)
	if request.GetBitmapsOnly() {
		// If an origin does not answer this pass, the next one can then already adopt its copies.
		reportedCopies.Or(copies)
	}
	confirmationTime := a.config.View.GetConfirmedAt()
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	s := a.getOrAddSchedule(key.StudyID)

	r.subtractionMutex.Lock()
	defer r.subtractionMutex.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for mandate := range roaring.Values(a.config.View.FindUncovered(request.GetStudyId(), r.contributors, r.coverage, timeMs)) {
		r.excludeUpdateLocked(mandate)
	}
	r.collected, r.collectedConfirmationTime = r.contributors.Clone(), confirmationTime
	ownTally, union, accepted := r.tally.ConvertToProto(key.StudyID, key.Number), roundcount.NewTally(), roaring.Or(r.contributors, r.excluded)
	for _, tally := range append(tallies, ownTally) {
		union.AddTallies(&fedfencev1.ShareTally{Accepted: tally.GetAccepted(), Excluded: tally.GetExcluded()})
	}
	r.acceptedElsewhere = roaring.AndNot(roaring.Or(copies, roaring.AndNot(union.Accepted, union.Excluded)), accepted)
	tally := mergeTallies(key, append(reportedTallies, ownTally))
	response := &fedfencev1.CollectResponse{
		Copies: consent.MarshalBitmap(reportedCopies), Tally: tally,
		Accepted: consent.MarshalBitmap(accepted),
		Excluded: consent.MarshalBitmap(r.excluded),
		Selected: consent.MarshalBitmap(r.selected),
		Clipped:  consent.MarshalBitmap(r.clipped),
		Refused:  tally.GetRefused(), ProcessId: a.config.ProcessID, StatisticChanges: r.listStatisticChangesLocked(),
		RecordCounts: r.listRecordCountsLocked(), UnfinishedTransfers: r.unfinishedTransfers.marshalMandates(), ArrivalCounts: slices.Clone(r.arrivalCounts[:]),
	}
	if s.arrivals.fillResponse(key.Number, response); request.GetOmitsSurplus() {
		response.Surplus = nil
	}
	if !request.GetBitmapsOnly() {
		contributors := roaring.AndNot(r.contributors, omitted)
		r.supplied = contributors
		r.fillSum(response, contributors, base, request)
		r.sumIndicators(response, contributors)
	}
	if r.failure != nil {
		return nil, r.failure
	}
	coordinator.ReplaceKnownBitmaps(request, response)
	return response, nil
}

func (r *round) sumIndicators(response *fedfencev1.CollectResponse, contributors *roaring.Bitmap) {
	if !r.format.HasClippingIndicator {
		return
	}
	var sums tensor.IndicatorSums
	for mandate := range roaring.Values(contributors) {
		r.format.AddIndicator(&sums, r.updates[mandate].indicator)
	}
	response.IndicatorShift, response.IndicatorMagnitude = &sums.Shift, &sums.Magnitude
}

// fillSum sets the contributors, sum and total weight of response. It leaves the round's
// sum as it is, because a later request may need the omitted updates again.
func (r *round) fillSum(response *fedfencev1.CollectResponse, contributors, base *roaring.Bitmap, request *fedfencev1.CollectRequest) {
	if contributors.IsEmpty() {
		return
	}
	response.Contributors, response.ScaleExponent = consent.MarshalBitmap(contributors), uint32(r.format.MaxScaleExponent)
	r.addPendingUpdates()
	sum, removed := r.sum, roaring.AndNot(r.contributors, contributors)
	response.TotalWeight = r.totalWeight
	for mandate := range roaring.Values(removed) {
		response.TotalWeight -= uint64(r.updates[mandate].weight)
	}
	weightCap, isPacked := cmp.Or(request.GetWeightCap(), math.MaxUint32), request.GetAcceptsPackedSum()
	capped := r.countWeights(response, contributors, weightCap)
	response.IsDifference = isPacked && roaring.AndNot(contributors, base).IsEmpty() && roaring.AndNot(base, roaring.Or(r.contributors, r.excluded)).IsEmpty()
	if response.GetIsDifference() {
		if removed = roaring.AndNot(base, contributors); removed.IsEmpty() {
			return
		}
		sum, capped = r.format.NewSum(), nil
	} else if r.subtractExcludedUpdates(); !removed.IsEmpty() || len(capped) > 0 {
		sum = slices.Clone(sum)
	}
	for mandate := range roaring.Values(removed) {
		// The base of a difference has capped weights, and the round's sum has whole ones.
		weight := r.updates[mandate].weight
		if response.GetIsDifference() {
			weight = min(weight, weightCap)
		}
		r.subtractUpdate(sum, mandate, weight)
	}
	for _, mandate := range capped {
		r.subtractUpdate(sum, mandate, r.updates[mandate].weight-weightCap)
	}
	if isPacked {
		response.PackedSum = sum.PackValues()
	} else {
		response.Sum = sum.AppendEncoding(nil)
	}
}

// countWeights sets the weight counts of response, and applies weightCap to its total weight. It returns the contributors above the cap.
func (r *round) countWeights(response *fedfencev1.CollectResponse, contributors *roaring.Bitmap, weightCap uint32) (capped []uint32) {
	if r.format.MaxWeight <= 1 {
		return nil
	}
	response.WeightCounts = make(map[uint32]uint32)
	for mandate := range roaring.Values(contributors) {
		weight := r.updates[mandate].weight
		if response.WeightCounts[weight]++; weight > weightCap {
			capped = append(capped, mandate)
			response.TotalWeight -= uint64(weight - weightCap)
		}
	}
	return capped
}
