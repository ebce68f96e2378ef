package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

func newWorkload(patientCount, enrolledCount, cohortSize, grantCount int) *workload.Workload {
	return &workload.Workload{
		Population:  workload.Population{PatientCount: patientCount, ActivitySkew: 2},
		StudyGroups: []workload.StudyGroup{{Name: "group", StudyCount: 1, EnrolledCount: enrolledCount, CohortSize: cohortSize, RoundSeconds: 8}},
		ConsentEvents: []workload.ConsentEvent{
			{Action: workload.ActionGrant, Target: "group", DurationSeconds: 10, PatientCount: grantCount},
			{Action: workload.ActionRevoke, Target: "all", StartSeconds: 5, DurationSeconds: 10, PatientCount: grantCount, Arrival: workload.ArrivalFrontLoaded},
		},
	}
}

// draws is the union of all shards' draws.
type draws struct {
	members      []uint32
	arrivalTimes []time.Duration
}

func mergeShards(t require.TestingT, w *workload.Workload, shardCount int) draws {
	var merged draws
	for index := range shardCount {
		p := New(w, Shard{index, shardCount})
		study := p.Studies[0]
		for _, member := range study.Members {
			require.True(t, p.Shard.OwnsIndex(int(member)))
			merged.members = append(merged.members, member)
		}
		for _, event := range p.Events {
			for _, arrival := range event.Arrivals {
				merged.arrivalTimes = append(merged.arrivalTimes, arrival.Time)
			}
		}
	}
	slices.Sort(merged.members)
	slices.Sort(merged.arrivalTimes)
	return merged
}

func TestShardsPartitionOnePlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		patientCount := rapid.IntRange(1, 200).Draw(t, "patient_count")
		enrolledCount := rapid.IntRange(0, patientCount).Draw(t, "enrolled_count")
		cohortSize, grantCount := rapid.IntRange(1, 200).Draw(t, "cohort_size"), rapid.IntRange(0, 50).Draw(t, "grant_count")
		w := newWorkload(patientCount, enrolledCount, cohortSize, grantCount)
		w.Seed = rapid.Int64().Draw(t, "seed")
		memberCount := min(patientCount, enrolledCount+grantCount)

		whole := mergeShards(t, w, 1)
		require.Equal(t, whole, mergeShards(t, w, rapid.IntRange(2, 9).Draw(t, "shard_count")))
		require.Len(t, whole.members, memberCount)
		require.Len(t, slices.Compact(whole.members), memberCount)
		require.Len(t, whole.arrivalTimes, 2*grantCount)
	})
}

func TestFloorTurnsGiveEachRoundItsCohort(t *testing.T) {
	const round = 8 * time.Second
	p := New(newWorkload(100_000, 35_000, 10_000, 0), Shard{0, 1})
	counts := make([]int, 20)
	for _, patient := range p.Studies[0].Members {
		for turn := p.FindFloorTurn(p.Studies[0], patient, 0); int(turn/round) < len(counts); turn = p.FindFloorTurn(p.Studies[0], patient, uint64(turn/round)+1) {
			require.Less(t, turn%round, round/3)
			counts[turn/round]++
		}
	}
	for _, count := range counts {
		require.InEpsilon(t, 10_000, count, 0.03)
	}
}

func getFraction[T any](values []T, matches func(T) bool) float64 {
	matching := slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !matches(value) })
	return float64(len(matching)) / float64(len(values))
}

func TestEnrollmentAndArrivalsFollowTheirDistributions(t *testing.T) {
	p := New(newWorkload(10_000_000, 20_000, 1, 20_000), Shard{0, 1})
	isInFirstQuarter := func(member uint32) bool { return member < 2_500_000 }
	require.InDelta(t, 0.5, getFraction(p.Studies[0].Members[:20_000], isInFirstQuarter), 0.02)
	require.InDelta(t, 0.25, getFraction(p.Studies[0].Members[20_000:], isInFirstQuarter), 0.02)

	require.InDelta(t, 0.2, getFraction(p.Events[0].Arrivals, func(a Arrival) bool { return a.Time < 2*time.Second }), 0.02)
	// (1 - e^-1) / (1 - e^-5) of front-loaded arrivals are in the first fifth.
	frontLoaded := p.Events[1].Arrivals
	require.InDelta(t, 0.636, getFraction(frontLoaded, func(a Arrival) bool { return a.Time < 7*time.Second }), 0.02)
	require.GreaterOrEqual(t, frontLoaded[0].Time, 5*time.Second)
	require.LessOrEqual(t, frontLoaded[len(frontLoaded)-1].Time, 15*time.Second)
}

func TestBehaviorFollowsItsDistributions(t *testing.T) {
	w := newWorkload(1, 1, 1, 0)
	w.DeviceBehavior = workload.DeviceBehavior{
		DropoutFraction: 0.3, MedianDelayFraction: 0.25, StragglerFraction: 0.1, DuplicateFraction: 0.2, InvalidFraction: 0.4,
	}
	p := New(w, Shard{0, 1})
	var behaviors []Behavior
	for patient := range uint32(50_000) {
		behaviors = append(behaviors, p.DrawBehavior(p.Studies[0], 1, patient))
	}
	requireFraction := func(expected float64, matches func(Behavior) bool) {
		t.Helper()
		require.InDelta(t, expected, getFraction(behaviors, matches), 0.015)
	}
	dropsOut, isStraggler := func(b Behavior) bool { return b.DropsOut }, func(b Behavior) bool { return b.IsStraggler }
	requireFraction(0.3, dropsOut)
	behaviors = slices.DeleteFunc(behaviors, dropsOut)
	requireFraction(0.2, func(b Behavior) bool { return b.Duplicate.IsSent })
	for defect := DefectSignature; defect <= DefectNorm; defect++ {
		requireFraction(0.1, func(b Behavior) bool { return b.Defect == defect })
	}
	requireFraction(0.1, func(b Behavior) bool {
		return b.IsStraggler && b.UploadDelay >= 7600*time.Millisecond && b.UploadDelay <= 10*time.Second
	})
	behaviors = slices.DeleteFunc(behaviors, isStraggler)
	requireFraction(0.5, func(b Behavior) bool { return b.UploadDelay < 2*time.Second })
	// One sigma above the median is 2 s * e^0.5.
	requireFraction(0.841, func(b Behavior) bool { return b.UploadDelay < 3297*time.Millisecond })
}

func TestLinksFollowTheirFractions(t *testing.T) {
	w := newWorkload(1, 1, 1, 0)
	w.DeviceBehavior.Links = []workload.Link{{Fraction: 0.6}, {Fraction: 0.1}}
	p, counts := New(w, Shard{0, 1}), make(map[*workload.Link]int)
	for patient := range uint32(10_000) {
		counts[p.DrawLink(patient)]++
	}
	require.InDeltaMapValues(t, map[*workload.Link]int{&w.DeviceBehavior.Links[0]: 6000, &w.DeviceBehavior.Links[1]: 1000, nil: 3000}, counts, 200)
}

func TestSitesHaveTheirFractionsOfThePatients(t *testing.T) {
	p := &Plan{Workload: new(workload.Workload)}
	p.Workload.Sites = []workload.Site{{Name: "north", PatientFraction: 0.8}, {Name: "empty"}, {Name: "south", PatientFraction: 0.2}}
	counts := make(map[string]int)
	for patient := range uint32(10_000) {
		counts[p.DrawSiteName(patient)]++
	}
	require.InDeltaMapValues(t, map[string]int{"north": 8000, "south": 2000}, counts, 200)
}
