package statemachine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// compactionQueue is a database whose compactions end at once.
type compactionQueue struct{ waitingCount atomic.Int32 }

func (*compactionQueue) GetAllowedWithoutPermission() int { return 1 }

func (q *compactionQueue) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return q.waitingCount.Load() > 0, pebble.WaitingCompaction{}
}

func (q *compactionQueue) Schedule(handle pebble.CompactionGrantHandle) bool {
	q.waitingCount.Add(-1)
	handle.Done()
	return true
}

func (g *generatedStudy) waitForCompactions() {
	db := g.ledger.current.Load().db
	require.Eventually(g.b, func() bool {
		isWaiting, _ := db.GetWaitingCompaction()
		return !isWaiting && db.Metrics().Compact.NumInProgress == 0
	}, 5*time.Minute, 10*time.Millisecond)
}

func TestDeferredCompactionsNeedNoFurtherWrite(t *testing.T) {
	g := newSmallStudy(t, 0)
	s := g.ledger.current.Load()
	for range 6 {
		s.compactions.recordCommands(int(maxDeferral / deferralPerCommand))
		g.addPatient()
		require.NoError(t, s.flushBatches(t.Context()))
	}
	g.waitForCompactions()
	require.LessOrEqual(t, s.db.Metrics().Levels[0].Sublevels, int32(1))
}

func TestCompactionsWaitOnlyDuringAStorm(t *testing.T) {
	for commandsPerSecond, expectedBacklog := range map[int]int32{1_900: 0, 17_000: maxDeferredFlushCount - 1} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, queue := newCompactionScheduler(), new(compactionQueue)
			scheduler.Register(1, queue)
			defer scheduler.Unregister()
			// The last period ends with a backlog.
			for _, flushCount := range []int{maxDeferredFlushCount, maxDeferredFlushCount - 1} {
				var maxBacklog int32
				for range flushCount {
					scheduler.recordCommands(commandsPerSecond)
					queue.waitingCount.Add(1)
					scheduler.recordFlush(pebble.FlushInfo{})
					time.Sleep(time.Second)
					maxBacklog = max(maxBacklog, queue.waitingCount.Load())
				}
				require.Equal(t, expectedBacklog, maxBacklog, "%d commands per second", commandsPerSecond)
			}
			time.Sleep(maxDeferral)
			require.Zero(t, queue.waitingCount.Load())
		})
	}
}
