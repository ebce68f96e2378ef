package admission

import (
	"sync"
	"time"
)

// leaseDuration lets any link of 2 Mbit/s receive a page of a list.
const leaseDuration = time.Second

// Lease is the Holder of a transfer from or to the public. Such a client counts as stalled leaseDuration after the
// transfer began, whatever its progress: it can open any number of connections, so no minimum rate would free memory.
// The zero value has no transfer.
type Lease struct {
	mutex     sync.Mutex
	startTime time.Time
	abort     func()
}

// BeginTransfer starts the lease. abort must end the transfer without blocking. It may be called repeatedly, until EndTransfer.
func (l *Lease) BeginTransfer(abort func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTime, l.abort = time.Now(), abort
}

// ExtendTransfer lengthens the lease by a delay that the client did not cause.
func (l *Lease) ExtendTransfer(delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTime = l.startTime.Add(delay)
}

// EndTransfer ends the lease.
func (l *Lease) EndTransfer() { l.BeginTransfer(nil) }

// EvictIfStalled implements Holder.
func (l *Lease) EvictIfStalled() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.abort == nil || time.Since(l.startTime) < leaseDuration {
		return false
	}
	l.abort()
	return true
}
