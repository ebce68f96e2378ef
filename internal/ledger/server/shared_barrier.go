package server

import (
	"context"
	"sync"
	"time"
)

// sharedBarrier lets concurrent reads share a read barrier, whose messages cost more than a small read.
// A read never joins a barrier that has begun. A read that overlaps no other does not wait. The zero value is idle.
type sharedBarrier struct {
	mutex     sync.Mutex
	isRunning bool
	// next has the reads that arrived since the running barrier began.
	next *barrierGroup
}

type barrierGroup struct {
	done chan struct{}
	err  error
}

// awaitBarrier returns the result of a call of runBarrier that began after this call. While
// reads overlap, those calls are interval apart. runBarrier must end without regard to ctx.
func (b *sharedBarrier) awaitBarrier(ctx context.Context, interval time.Duration, runBarrier func() error) error {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &barrierGroup{done: make(chan struct{})}
	}
	group := b.next
	if !b.isRunning {
		b.isRunning = true
		go b.runGroups(interval, runBarrier)
	}
	b.mutex.Unlock()
	select {
	case <-group.done:
		return group.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *sharedBarrier) runGroups(interval time.Duration, runBarrier func() error) {
	for {
		b.mutex.Lock()
		group := b.next
		b.next = nil
		b.mutex.Unlock()
		group.err = runBarrier()

		b.mutex.Lock()
		hasNext := b.next != nil
		b.isRunning = hasNext
		b.mutex.Unlock()
		if close(group.done); !hasNext {
			return
		}
		time.Sleep(interval)
	}
}
