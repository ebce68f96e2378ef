package round

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// GetProgress returns a round's counts at this aggregator and at those that it mirrors. Unlike
// CollectShare, it leaves the round open and reveals nothing about an update.
func (a *Aggregator) GetProgress(request *fedfencev1.GetProgressRequest) *fedfencev1.GetProgressResponse {
	key := mirror.GetRoundKey(request)
	if request.GetOmitsBitmaps() {
		return &fedfencev1.GetProgressResponse{SubtractionCount: a.findRound(key).countSubtractions()}
	}
	copies, tallies := a.replicator.ListHoldings(key, nil)
	response := new(fedfencev1.GetProgressResponse)
	if study := a.config.View.GetStudy(key.StudyID); study != nil {
		response.CohortCapacity, _ = a.getReducedCapacity(study)
	}
	if r := a.findRound(key); r != nil {
		r.mu.Lock()
		tallies, response.SubtractionCount = append(tallies, r.tally.ConvertToProto(key.StudyID, key.Number)), r.subtractionCount
		r.mu.Unlock()
	}
	tally := mergeTallies(key, append(tallies, &fedfencev1.ShareTally{Accepted: consent.MarshalBitmap(copies)}))
	response.Selected, response.Accepted, response.Excluded, response.Refused = tally.GetSelected(), tally.GetAccepted(), tally.GetExcluded(), tally.GetRefused()
	return response
}

// countSubtractions returns 0 if r is nil.
func (r *round) countSubtractions() uint64 {
	if r == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.subtractionCount
}
