package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestProgressReportsAReducedCapacity(t *testing.T) {
	f := newSmallFixture(t)
	study := f.newStudy(1)
	study.Config.CohortSize, study.Config.MinContributorCount = mandateCount, 1
	study.Terms, study.LastRound.OpenTimeMs = study.GetLastRound().GetTerms(), openTimeMs
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	getCapacity := func(limit *fedfencev1.ResourceLimit) uint32 {
		f.now = f.now.Add(time.Second)
		f.config.View.ConfirmFreshness(&fedfencev1.HeartbeatResponse{
			Position: f.position, TimeMs: f.now.UnixMilli(), ClockConfirmed: true,
			Aggregators: []*fedfencev1.AggregatorPresence{{Name: "aggregator-0", CpuLimit: limit}},
		}, f.now, f.now)
		f.getPlan(study, f.now.UnixMilli())
		return f.GetProgress(&fedfencev1.GetProgressRequest{StudyId: 1, Round: 1}).GetCohortCapacity()
	}
	require.Zero(t, getCapacity(nil))
	require.EqualValues(t, minCohortFactor, getCapacity(&fedfencev1.ResourceLimit{Rate: 0.001, SaturatedMs: durationMs}))
}
