package poller

import "sync"

// maxIdleWorkerCount bounds the goroutines that are kept after a burst.
const maxIdleWorkerCount = 1024

// connection is a Conn with its session, which the first worker creates.
type connection struct {
	Conn
	session Session
}

// worker is a goroutine that runs sessions. Workers are reused, most recent
// first, because growing a new stack for a TLS handshake costs as much as a system call.
type worker struct {
	work chan *connection
	wake chan struct{}
}

type workerPool struct {
	running sync.WaitGroup

	mu      sync.Mutex
	idle    []*worker
	stopped bool
}

// notify tells the connection's worker of an event, or gives the connection to one.
func (l *loop) notify(c *connection) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed:
	case c.wake != nil:
		select {
		case c.wake <- struct{}{}:
		default:
		}
	default:
		w := l.acquireWorker()
		c.wake = w.wake
		w.work <- c
	}
}

func (l *loop) acquireWorker() *worker {
	l.workers.mu.Lock()
	defer l.workers.mu.Unlock()
	if last := len(l.workers.idle) - 1; last >= 0 {
		w := l.workers.idle[last]
		l.workers.idle = l.workers.idle[:last]
		return w
	}
	w := &worker{work: make(chan *connection, 1), wake: make(chan struct{}, 1)}
	l.workers.running.Go(func() {
		for c := range w.work {
			if l.runSession(c); !l.workers.release(w) {
				return
			}
		}
	})
	return w
}

func (l *loop) runSession(c *connection) {
	if c.session == nil {
		c.session = l.config.NewSession(&c.Conn)
	}
	for c.session() == nil {
		if c.suspend() {
			return
		}
	}
	c.session = nil
	c.finish()
}

// release reports whether the worker should wait for more work.
func (p *workerPool) release(w *worker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || len(p.idle) == maxIdleWorkerCount {
		return false
	}
	p.idle = append(p.idle, w)
	return true
}

// stop waits until every worker has ended.
func (p *workerPool) stop() {
	p.mu.Lock()
	p.stopped = true
	for _, w := range p.idle {
		close(w.work)
	}
	p.idle = nil
	p.mu.Unlock()
	p.running.Wait()
}
