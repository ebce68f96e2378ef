package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
)

// countSelectionsAfterCongestion opens a round idleTime after the link's last congestion, and checks in every device. query is nil for training.
func countSelectionsAfterCongestion(t *testing.T, query *fedfencev1.Query, idleTime time.Duration) (selectedCount int) {
	f := newSmallFixture(t)
	f.congestLink()
	f.meter.AddSample(schedule.Sample{Interval: idleTime})
	f.openChangedRound(func(study *fedfencev1.Study) { study.Config.CohortSize, study.LastRound.Query = mandateCount, query })
	for mandate, key := range f.keys {
		if _, refusal := f.sendCheckIn(f.newCheckIn(uint32(mandate), key)); refusal == nil {
			selectedCount++
		}
	}
	return selectedCount
}

func TestStaleLinkLimitDoesNotTruncateAQuery(t *testing.T) {
	require.Equal(t, mandateCount, countSelectionsAfterCongestion(t, new(fedfencev1.Query), 5*time.Second))
	require.Less(t, countSelectionsAfterCongestion(t, nil, 5*time.Second), mandateCount, "training keeps the limit")
}

// The limit must stay for the sake of consent writes, and the round records nowhere that it applied.
func TestKnownBugCongestedLinkTruncatesAQuery(t *testing.T) {
	require.Less(t, countSelectionsAfterCongestion(t, new(fedfencev1.Query), time.Second), mandateCount,
		"if the query now covers every device, update link-limit-truncates-query.md")
}

func TestPlannedCapacityDoesNotTruncateAQuery(t *testing.T) {
	f, query := newSmallFixture(t), new(fedfencev1.Query)
	computeCohortSize := func(changes *fedfencev1.Study) int {
		study := f.newStudy(1)
		proto.Merge(study, changes)
		study.Config.CohortSize = mandateCount
		p := &studyPlan{study: study, demand: schedule.Demand{DeviceCount: mandateCount}, allocation: schedule.Allocation{Capacity: 3}}
		return int(f.computePlan(p, openTimeMs).CohortSize)
	}
	require.Equal(t, 3, computeCohortSize(new(fedfencev1.Study)))
	require.Equal(t, mandateCount, computeCohortSize(&fedfencev1.Study{PendingQuery: query}))
	require.Equal(t, mandateCount, computeCohortSize(&fedfencev1.Study{InitialQuery: query}))
}
