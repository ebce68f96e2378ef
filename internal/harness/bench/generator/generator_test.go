package generator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

func newMandate(position uint64) mandate {
	return mandate{position: position, expiryMs: setup.DistantExpiryMs, satisfiesTerms: true}
}

// newEnrolledPopulation returns 5 patients with a mandate at position 1 in one study.
func newEnrolledPopulation(events ...workload.ConsentEvent) *population {
	p := newPopulation(plan.New(&workload.Workload{
		Population:    workload.Population{PatientCount: 5, ActivitySkew: 1},
		StudyGroups:   []workload.StudyGroup{{Name: "group", StudyCount: 1, EnrolledCount: 5}},
		ConsentEvents: events,
	}, plan.Shard{Count: 1}), []setup.Study{{ID: 1}})
	for i := range p.patients {
		p.applyGrant(p.patients[i].memberships[0], newMandate(1))
	}
	return p
}

// selectRemainingCandidates selects until no candidate is left, and ends each write without a change.
func selectRemainingCandidates(p *population, eventIndex int) []uint32 {
	var indexes []uint32
	for {
		selected, memberships := p.selectPatient(p.selectors[eventIndex], 1000)
		if selected == nil {
			return indexes
		}
		indexes = append(indexes, selected.index)
		p.endWrite(memberships...)
	}
}

func TestOnlyAuditsSelectPatientsWithoutAValidMandate(t *testing.T) {
	p := newEnrolledPopulation(
		workload.ConsentEvent{Action: workload.ActionRevoke, Target: "group", Selection: workload.SelectionMostActive},
		workload.ConsentEvent{Action: workload.ActionAudit, Target: "all", Selection: workload.SelectionRandom},
	)
	revoked, pending, expired := p.patients[0].memberships[0], p.patients[2].memberships[0], p.patients[3].memberships[0]
	p.applyRevokeAll(revoked.patient, 3)
	p.applyGrant(revoked, newMandate(2)) // A receipt that arrives late.
	p.beginWrite(pending)
	p.applyGrant(expired, mandate{position: 4, expiryMs: 1000, satisfiesTerms: true})
	require.Equal(t, []uint32{1, 4}, selectRemainingCandidates(p, 0))
	require.ElementsMatch(t, []uint32{0, 1, 2, 3, 4}, selectRemainingCandidates(p, 1))

	p.endWrite(pending)
	p.applyGrant(revoked, newMandate(5))
	require.Equal(t, []uint32{0, 2}, selectRemainingCandidates(p, 0))
}

func TestUploadedSelectionPrefersUploadsOfOpenRounds(t *testing.T) {
	p := newEnrolledPopulation(workload.ConsentEvent{Action: workload.ActionRevoke, Target: "all", Selection: workload.SelectionUploaded})
	for index, round := range []uint64{1, 1, 2, 1, 2} {
		p.applyUpload(p.patients[index].memberships[0], round)
	}
	p.studies[0].endedRound.Store(1)
	selected := selectRemainingCandidates(p, 0)
	require.ElementsMatch(t, []uint32{2, 4}, selected[:2])
	require.ElementsMatch(t, []uint32{0, 1, 3}, selected[2:])
}

func TestSchedulerIsOpenLoopAndDiscardsLateTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newScheduler(2), time.Now()
		started, discardedCount := make(chan time.Duration, 4), 0
		addSlowTask := func(offset time.Duration) {
			s.addTask(task{time: start.Add(offset), discard: func() { discardedCount++ }, run: func() {
				started <- time.Since(start)
				time.Sleep(time.Minute)
			}})
		}
		addSlowTask(3 * time.Second)
		addSlowTask(9 * time.Second)
		time.AfterFunc(time.Second, func() { addSlowTask(2 * time.Second) })
		s.runTasks(t.Context(), start.Add(5*time.Second))
		addSlowTask(0)
		require.Len(t, started, 2)
		require.Equal(t, []time.Duration{2 * time.Second, 3 * time.Second}, []time.Duration{<-started, <-started})
		require.Equal(t, 2, discardedCount)
		require.Equal(t, 63*time.Second, time.Since(start))
	})
}

func TestSchedulerBoundsRunningTasksAndReportsTheirLag(t *testing.T) {
	for timeout, expectedCount := range map[time.Duration]int32{15 * time.Second: 4, time.Hour: 6} {
		synctest.Test(t, func(t *testing.T) {
			s, start := newScheduler(2), time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			var startedCount, discardedCount atomic.Int32
			for range 6 {
				s.addTask(task{time: start, discard: func() { discardedCount.Add(1) }, run: func() {
					startedCount.Add(1)
					time.Sleep(10 * time.Second)
				}})
			}
			s.runTasks(ctx, start.Add(time.Second))
			require.Equal(t, []int32{expectedCount, 6 - expectedCount}, []int32{startedCount.Load(), discardedCount.Load()})
			require.Equal(t, min(timeout, 20*time.Second), s.maxLag)
		})
	}
}

func TestSaturationPostponesTasksAndCountsAsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newScheduler(1), time.Now()
		s.isSaturated = func() bool { return time.Since(start) < 3*time.Millisecond }
		var delay time.Duration
		s.addTask(task{time: start, run: func() { delay = time.Since(start) }})
		s.runTasks(t.Context(), start.Add(time.Second))
		require.Equal(t, 3*time.Millisecond, delay)
		require.Equal(t, delay, s.maxLag)
	})
}
