// Package barrier lets concurrent calls share one quorum read or one disk write.
package barrier

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Shared lets concurrent reads share a read barrier, whose messages cost more than a small read.
// A read never joins a barrier that has begun. A read that overlaps no other does not wait. The zero value is idle.
type Shared struct {
	mutex     sync.Mutex
	isRunning bool
	// next has the reads that arrived since the running barrier began.
	next *barrierGroup
}

type barrierGroup struct {
	done chan struct{}
	err  error
}

// AwaitBarrier returns the result of a call of runBarrier that began after this call. While
// reads overlap, those calls are interval apart. runBarrier must end without regard to ctx.
func (b *Shared) AwaitBarrier(ctx context.Context, interval time.Duration, runBarrier func() error) error {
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

func (b *Shared) runGroups(interval time.Duration, runBarrier func() error) {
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

// Bounded lets concurrent reads share a disk write, for which they wait only a limited time.
type Bounded struct {
	Shared
	// lastStartTime belongs to the running barrier.
	lastStartTime time.Time
	// pendingDeadline is the timeout after the start of the pending write, or nil.
	pendingDeadline atomic.Pointer[time.Time]
}

// AwaitWrite shares a call of runWrite, unless isWritten, which may be nil. The calls start at least minInterval apart.
// It returns nil after timeout. After pendingDeadline it does so at once, so reads do not fill their lane.
func (b *Bounded) AwaitWrite(ctx context.Context, timeout, minInterval time.Duration, isWritten func() bool, runWrite func() error) error {
	deadline := cmp.Or(b.pendingDeadline.Load(), new(time.Now().Add(timeout)))
	waitContext, cancel := context.WithDeadline(ctx, *deadline)
	defer cancel()
	err := b.AwaitBarrier(waitContext, 0, func() error {
		if isWritten != nil && isWritten() {
			return nil
		}
		time.Sleep(time.Until(b.lastStartTime.Add(minInterval)))
		b.lastStartTime = time.Now()
		b.pendingDeadline.Store(new(b.lastStartTime.Add(timeout)))
		defer b.pendingDeadline.Store(nil)
		return runWrite()
	})
	if waitContext.Err() != nil {
		return ctx.Err()
	}
	return err
}
