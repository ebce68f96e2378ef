package statemachine

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/base/governor"
)

const (
	// Each command defers compactions by deferralPerCommand, so they wait while more than 2,000 arrive per second.
	deferralPerCommand = 500 * time.Microsecond
	// maxDeferral outlasts the pause of an election.
	maxDeferral = 2 * time.Second
	// maxDeferredFlushCount bounds the files that a read must visit.
	maxDeferredFlushCount = 32
)

// compactionScheduler is a pebble.CompactionScheduler that defers compactions during a storm of writes. They then take
// no core at its peak, and rewrite the older rows once for many flushes. See journal/decisions/storm-storage.md.
type compactionScheduler struct {
	db pebble.DBForCompaction
	// wakeups fires when a waiting compaction may be able to start.
	wakeups  *time.Timer
	stopping chan struct{}
	granter  sync.WaitGroup

	// mutex guards the remaining fields. Pebble holds its own mutex while it calls TrySchedule.
	mutex         sync.Mutex
	runningCount  int
	deferredUntil time.Time
	// flushCount counts the flushes since no compaction was waiting or running.
	flushCount int
	isStopped  bool
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{wakeups: time.NewTimer(0), stopping: make(chan struct{})}
}

func (s *compactionScheduler) recordCommands(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.deferredUntil = now.Add(min(max(s.deferredUntil.Sub(now), 0)+time.Duration(count)*deferralPerCommand, maxDeferral))
}

func (s *compactionScheduler) recordFlush(pebble.FlushInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushCount++
	s.wakeups.Reset(0)
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db = db
	s.granter.Go(func() {
		for {
			select {
			case <-s.stopping:
				return
			case <-s.wakeups.C:
				s.startWaitingCompactions()
			}
		}
	})
}

func (s *compactionScheduler) startWaitingCompactions() {
	for isWaiting, _ := s.db.GetWaitingCompaction(); isWaiting; isWaiting, _ = s.db.GetWaitingCompaction() {
		if isGranted, _ := s.TrySchedule(); !isGranted {
			return
		}
		if !s.db.Schedule(s) {
			s.Done()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount == 0 {
		s.flushCount = 0
	}
}

func (s *compactionScheduler) Unregister() {
	s.mutex.Lock()
	s.isStopped = true
	s.mutex.Unlock()
	close(s.stopping)
	s.granter.Wait()
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped || s.runningCount >= s.db.GetAllowedWithoutPermission() {
		return false, nil
	}
	if delay := time.Until(s.deferredUntil); delay > 0 && s.flushCount < maxDeferredFlushCount {
		s.wakeups.Reset(delay)
		return false, nil
	}
	s.runningCount++
	return true, s
}

func (s *compactionScheduler) Done() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
	s.wakeups.Reset(0)
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission()              { s.wakeups.Reset(0) }
func (*compactionScheduler) Started()                                          { governor.RequestCores() }
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
