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

	mutex     sync.Mutex
	tasks     taskHeap
	isStopped bool
}

func newScheduler() *scheduler { return &scheduler{wake: make(chan struct{}, 1)} }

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

// runTasks starts tasks until ctx ends, discards the rest, and waits for those that started.
func (s *scheduler) runTasks(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		run, delay := s.popDueTask()
		if run != nil {
			s.running.Go(run)
			continue
		}
		timer.Reset(delay)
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

// popDueTask returns a task whose time has come, or else the delay until the next one.
func (s *scheduler) popDueTask() (run func(), delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.tasks) == 0 {
		return nil, time.Hour
	}
	if delay := time.Until(s.tasks[0].time); delay > 0 {
		return nil, delay
	}
	return heap.Pop(&s.tasks).(task).run, 0
}
