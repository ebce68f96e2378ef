// Package ioqueue runs I/O that a process can continue without, such as log writes and cache files, so that a stalled device blocks no caller.
package ioqueue

import (
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// maxTaskCount bounds the memory of a stalled queue.
const maxTaskCount = 4096

// Queue runs tasks one at a time, in order. The zero value is empty, and safe for concurrent use.
type Queue struct {
	mutex sync.Mutex
	// tasks begins with the running one.
	tasks []queuedTask
	// isOverdue is set from a caller's timeout until the queue is empty.
	isOverdue bool
}

type queuedTask struct {
	run  func()
	done chan struct{}
}

// RunTask queues task, and waits for it for at most timeout. After one timeout no call waits until the queue is empty.
// It returns false if the queue is full, and task then never runs.
func (q *Queue) RunTask(timeout time.Duration, task func()) (isQueued bool) {
	q.mutex.Lock()
	if len(q.tasks) == maxTaskCount {
		q.mutex.Unlock()
		return false
	}
	done, isOverdue := make(chan struct{}), q.isOverdue
	if q.tasks = append(q.tasks, queuedTask{task, done}); len(q.tasks) == 1 {
		go q.runTasks(q.tasks[0])
	}
	q.mutex.Unlock()
	if !isOverdue && !timeutil.WaitForSignal(done, timeout) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.isOverdue = len(q.tasks) > 0
	}
	return true
}

func (q *Queue) runTasks(task queuedTask) {
	for hasTask := true; hasTask; {
		task.run()
		q.mutex.Lock()
		close(task.done)
		q.tasks[0], q.tasks = queuedTask{}, q.tasks[1:]
		if hasTask = len(q.tasks) > 0; hasTask {
			task = q.tasks[0]
		} else {
			q.isOverdue = false
		}
		q.mutex.Unlock()
	}
}

// WatchCompletion returns a channel that is closed once the tasks that are queued now have run.
func (q *Queue) WatchCompletion() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) > 0 {
		return q.tasks[len(q.tasks)-1].done
	}
	done := make(chan struct{})
	close(done)
	return done
}

func (q *Queue) countTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}
