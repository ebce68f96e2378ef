package callers

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// BenchmarkIdleAggregators reports the highest CPU use among 11 aggregators with 400 open and 3,000
// closed studies and no devices, and the studies that move between the others when one leaves and returns.
func BenchmarkIdleAggregators(b *testing.B) {
	const openCount, roundDuration, lostName = 400, 30 * time.Second, "aggregator-3"
	f := startFixtureWithAggregators(b, 11)
	f.createStudies(3000, fedfencev1.StudyState_STUDY_STATE_CLOSED)
	researcher, startTime := f.clients[pki.RoleResearcher], time.Now()
	var group errgroup.Group
	group.SetLimit(8)
	for index := range openCount {
		group.Go(func() error {
			study := panicOnError(researcher.CreateStudy(b.Context(), &fedfencev1.CreateStudyRequest{
				Name: fmt.Sprintf("open-%d", index), Terms: clustertest.NewTerms(b, scope, 1), InitialModel: newModel(4096), Paused: true,
				Config: &fedfencev1.RoundConfig{DurationMs: uint32(roundDuration.Milliseconds()), CohortSize: 100, MinContributorCount: 1, ClipNorm: 1},
			}))
			panicOnError(f.clients[pki.RoleReviewer].ApproveStudy(b.Context(), study))
			_, err := researcher.SetStudyState(b.Context(), study.GetId(), fedfencev1.StudyState_STUDY_STATE_ACTIVE, startTime.Add(time.Duration(index)*roundDuration/openCount).UnixMilli())
			return err
		})
	}
	require.NoError(b, group.Wait())
	listCoordinatorsAfterRound := func() (names []string) {
		time.Sleep(roundDuration)
		for _, study := range panicOnError(researcher.ListStudies(b.Context())) {
			names = append(names, study.GetCoordinator())
		}
		return names
	}
	previous := listCoordinatorsAfterRound()
	require.Contains(b, previous, lostName)
	startUsage := panicOnError(f.GetUsage())
	time.Sleep(roundDuration)
	endUsage, maxCPUSeconds := panicOnError(f.GetUsage()), 0.0
	for _, name := range f.ListNodes(pki.RoleAggregator) {
		maxCPUSeconds = max(maxCPUSeconds, endUsage[name].CPUSeconds-startUsage[name].CPUSeconds)
	}
	b.ReportMetric(100*maxCPUSeconds/roundDuration.Seconds(), "max-core-percent")

	movedCount := 0.0
	for _, changeNode := range []func(string) error{f.KillNode, f.RestartNode} {
		require.NoError(b, changeNode(lostName))
		current := listCoordinatorsAfterRound()
		require.NotEqual(b, previous, current)
		for i, name := range current {
			if name != previous[i] && name != lostName && previous[i] != lostName {
				movedCount++
			}
		}
		previous = current
	}
	b.ReportMetric(movedCount, "moves-between-others")
}
