package poller

import (
	"slices"
	"sync"
)

// maxIdleWorkerCount bounds the goroutines that are kept after a burst.
const maxIdleWorkerCount = 1024

// connection is a Conn with its session, which the first worker creates.
type connection struct {
	Conn
	session Session
	// isQueued is set while the connection is in the pool's queue. socket.mu guards it.
	isQueued bool
}

// task is a *connection or a callback.
type task interface{ runOnWorker(*worker) }

type callback func()

func (f callback) runOnWorker(*worker) { f() }

// worker is a goroutine that runs sessions. Workers are reused, most recent
// first, because growing a new stack for a TLS handshake costs as much as a system call.
type worker struct {
	// resume ends the worker's idle state, and is closed to end the worker.
	resume chan struct{}
	wake   chan struct{}
}

// workerPool runs queued connections on as few workers as it can, so that their
// stacks and buffers stay in the cache. While the queue is not empty, one spare
// worker is runnable, so a session that blocks delays no other.
type workerPool struct {
	running sync.WaitGroup

	mu sync.Mutex
	// queue[head:] waits for a worker.
	queue                   []task
	head                    int
	idle                    []*worker
	hasSpareWorker, stopped bool
}

// notifyConnection tells the connection's worker of an event, or queues the connection for one.
func (l *loop) notifyConnection(c *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.isClosed.Load() || c.isQueued:
	case c.wake != nil:
		c.cancelIfEndedLocked()
		select {
		case c.wake <- struct{}{}:
		default:
		}
	default:
		c.isQueued = true
		l.workers.enqueue(c)
	}
}

func (p *workerPool) enqueue(t task) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.head > len(p.queue)/2 {
		p.queue, p.head = slices.Delete(p.queue, 0, p.head), 0
	}
	p.queue = append(p.queue, t)
	p.ensureSpareLocked()
}

func (p *workerPool) ensureSpareLocked() {
	if p.hasSpareWorker || p.head == len(p.queue) {
		return
	}
	p.hasSpareWorker = true
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last].resume <- struct{}{}
		p.idle = p.idle[:last]
		return
	}
	p.running.Go(func() {
		w := &worker{resume: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
		for t := p.dequeue(w, true); t != nil; t = p.dequeue(w, false) {
			t.runOnWorker(w)
		}
	})
}

// dequeue waits for the next task, and returns nil if the worker should end.
func (p *workerPool) dequeue(w *worker, isSpare bool) task {
	for {
		p.mu.Lock()
		if isSpare {
			p.hasSpareWorker = false
		}
		if p.head < len(p.queue) {
			t := p.queue[p.head]
			p.queue[p.head] = nil
			p.head++
			p.ensureSpareLocked()
			p.mu.Unlock()
			return t
		}
		if p.stopped || len(p.idle) == maxIdleWorkerCount {
			p.mu.Unlock()
			return nil
		}
		p.idle = append(p.idle, w)
		p.mu.Unlock()
		if _, isSpare = <-w.resume; !isSpare {
			return nil
		}
	}
}

func (c *connection) runOnWorker(w *worker) {
	c.mu.Lock()
	c.isQueued, c.wake = false, w.wake
	c.mu.Unlock()
	c.loop.sessionCount.Add(1)
	defer c.loop.sessionCount.Add(-1)
	if c.session == nil {
		if c.loop.config.Interactive != nil {
			c.loop.meter.recordStart(c.descriptor)
		}
		c.session = c.loop.config.NewSession(&c.Conn)
	}
	for c.waitsForClient.Store(false); c.session() == nil; c.waitsForClient.Store(false) {
		if c.detachWorker() {
			return
		}
	}
	c.session = nil
	c.flushAndCloseSocket()
}

// stopWorkers waits until the queue is empty and every worker has ended.
func (p *workerPool) stopWorkers() {
	p.mu.Lock()
	p.stopped = true
	for _, w := range p.idle {
		close(w.resume)
	}
	p.idle = nil
	p.mu.Unlock()
	p.running.Wait()
}
