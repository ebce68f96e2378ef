package generator

import (
	"container/heap"
	"context"
	"sync"
	"time"
)

type task struct {
	time time.Time
	run  func()
	// discard, if set, is called instead of run once the scheduler has stopped.
	discard func()
}

type taskHeap []task

func (h taskHeap) Len() int           { return len(h) }
func (h taskHeap) Less(i, j int) bool { return h[i].time.Before(h[j].time) }
func (h taskHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(value any)    { *h = append(*h, value.(task)) }

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	(*h)[last], *h = task{}, (*h)[:last]
	return popped
}

// scheduler starts each task on its own goroutine at its time, so a slow task
// delays no other: the load is open-loop. A future task costs one heap entry.
type scheduler struct {
	// running counts started tasks. A running task may add goroutines to it.
	running sync.WaitGroup
	wake    chan struct{}
	// slots is the semaphore of running tasks.
	slots chan struct{}
	// isSaturated, if set, postpones due tasks for as long as it returns true.
	isSaturated func() bool
	// maxLag is the longest delay of a due task. It is valid after runTasks.
	maxLag time.Duration

	mutex     sync.Mutex
	tasks     taskHeap
	isStopped bool
}

func newScheduler(maxRunningCount int) *scheduler {
	return &scheduler{wake: make(chan struct{}, 1), slots: make(chan struct{}, maxRunningCount)}
}

func (s *scheduler) addTask(t task) {
	s.mutex.Lock()
	isStopped, isEarliest := s.isStopped, len(s.tasks) == 0 || t.time.Before(s.tasks[0].time)
	if !isStopped {
		heap.Push(&s.tasks, t)
	}
	s.mutex.Unlock()
	switch {
	case isStopped && t.discard != nil:
		t.discard()
	case isEarliest:
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// runTasks returns once the tasks that are due before endTime have completed, and
// discards the others. After ctx ends, it starts no further task.
func (s *scheduler) runTasks(ctx context.Context, endTime time.Time) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		next, isDue := s.popDueTask(endTime)
		if isDue {
			s.startTask(ctx, next)
			continue
		}
		if !next.time.Before(endTime) && !time.Now().Before(endTime) {
			break
		}
		timer.Reset(min(time.Until(next.time), time.Until(endTime)))
		select {
		case <-timer.C:
		case <-s.wake:
		case <-ctx.Done():
		}
	}
	s.mutex.Lock()
	remaining := s.tasks
	s.tasks, s.isStopped = nil, true
	s.mutex.Unlock()
	for _, t := range remaining {
		if t.discard != nil {
			t.discard()
		}
	}
	s.running.Wait()
}

func (s *scheduler) startTask(ctx context.Context, t task) {
	const probeInterval = 200 * time.Microsecond
	for s.isSaturated != nil && s.isSaturated() && ctx.Err() == nil {
		time.Sleep(probeInterval)
	}
	select {
	case s.slots <- struct{}{}:
		s.running.Go(func() {
			t.run()
			<-s.slots
		})
	case <-ctx.Done():
		s.addTask(t)
	}
	s.maxLag = max(s.maxLag, time.Since(t.time))
}

// popDueTask returns the earliest task, and removes it if its time has come and
// precedes endTime. Without tasks, it returns one at endTime.
func (s *scheduler) popDueTask(endTime time.Time) (_ task, isDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.tasks) == 0 {
		return task{time: endTime}, false
	}
	if next := s.tasks[0]; time.Until(next.time) > 0 || !next.time.Before(endTime) {
		return next, false
	}
	return heap.Pop(&s.tasks).(task), true
}
