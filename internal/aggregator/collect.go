package aggregator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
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
	study, r := a.getOpenRound(request.GetStudyId())
	if request.GetRound() > study.GetLastRound().GetNumber() {
		// The view has not reached the round, so nothing was accepted for it.
		return &fedfencev1.CollectResponse{}, nil
	}
	if r == nil || r.info.GetNumber() != request.GetRound() {
		return nil, ErrRoundEnded
	}
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())

	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for mandate := range roaring.Values(a.config.View.FindUncovered(request.GetStudyId(), r.contributors, r.coverage, timeMs)) {
		r.excludeUpdateLocked(mandate)
	}
	response := &fedfencev1.CollectResponse{
		Accepted: consent.MarshalBitmap(roaring.Or(r.contributors, r.excluded)),
		Excluded: consent.MarshalBitmap(r.excluded),
		Selected: consent.MarshalBitmap(r.selected),
		Refused:  r.listRefusedLocked(),
	}
	if !request.GetBitmapsOnly() {
		r.fillSum(response, omitted)
	}
	if r.failure != nil {
		return nil, r.failure
	}
	return response, nil
}

// fillSum sets the contributors, sum and total weight of response. It subtracts
// the omitted updates from a copy, because a later request may need them again.
func (r *round) fillSum(response *fedfencev1.CollectResponse, omitted *roaring.Bitmap) {
	omitted.And(r.contributors)
	contributors := roaring.AndNot(r.contributors, omitted)
	if contributors.IsEmpty() {
		return
	}
	sum, totalWeight := r.sum, r.totalWeight
	if !omitted.IsEmpty() {
		sum = slices.Clone(sum)
		for mandate := range roaring.Values(omitted) {
			totalWeight -= r.subtractUpdate(sum, mandate)
		}
	}
	response.Contributors, response.Sum, response.TotalWeight = consent.MarshalBitmap(contributors), sum.AppendEncoding(nil), totalWeight
	response.ScaleExponent = uint32(r.format.MaxScaleExponent)
}
