package round

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// GetProgress returns this aggregator's share of a round's counts. Unlike
// CollectShare, it leaves the round open and reveals nothing about an update.
func (a *Aggregator) GetProgress(request *fedfencev1.GetProgressRequest) *fedfencev1.GetProgressResponse {
	r, capacity := a.getRound(request.GetStudyId()), a.getReducedCapacity(request.GetStudyId())
	if r == nil || r.info.GetNumber() != request.GetRound() {
		return &fedfencev1.GetProgressResponse{CohortCapacity: capacity}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return &fedfencev1.GetProgressResponse{
		Selected: consent.MarshalBitmap(r.selected), Accepted: consent.MarshalBitmap(roaring.Or(r.contributors, r.excluded)),
		Excluded: consent.MarshalBitmap(r.excluded), Refused: r.listRefusedLocked(), CohortCapacity: capacity, SubtractionCount: r.subtractionCount,
	}
}

// getReducedCapacity returns the devices per round that all aggregators can serve for a study, or 0 if they can serve its whole cohort.
func (a *Aggregator) getReducedCapacity(studyID uint32) uint32 {
	if s := a.findSchedule(studyID); s != nil {
		if p := s.plan.Load(); p != nil && p.Capacity < p.getDemand().DeviceCount {
			return uint32(max(p.Capacity, 1))
		}
	}
	return 0
}

func (r *round) listRefusedLocked() (refused []*fedfencev1.RefusedUploads) {
	for _, code := range slices.Sorted(maps.Keys(r.refused)) {
		refused = append(refused, &fedfencev1.RefusedUploads{Code: string(code), Mandates: consent.MarshalBitmap(r.refused[code])})
	}
	return refused
}
