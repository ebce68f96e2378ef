package admission

import (
	"sync"
	"time"
)

// leaseDuration lets any link of 2 Mbit/s receive a page of a list.
const leaseDuration = time.Second

// Lease is the LeaseHolder of a transfer from or to the public. The zero value has no transfer.
type Lease struct {
	// Connection, unless nil, detects a stall. It must be set before the first reservation.
	Connection Holder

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

// ExtendTransfer lengthens the lease by extension, to at most leaseDuration from now.
func (l *Lease) ExtendTransfer(extension time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTime = l.startTime.Add(min(extension, time.Since(l.startTime)))
}

// EndTransfer ends the lease.
func (l *Lease) EndTransfer() { l.BeginTransfer(nil) }

// EvictIfStalled implements Holder.
func (l *Lease) EvictIfStalled() bool { return l.Connection != nil && l.Connection.EvictIfStalled() }

// EvictIfExpired implements LeaseHolder.
func (l *Lease) EvictIfExpired() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.abort == nil || time.Since(l.startTime) < leaseDuration {
		return false
	}
	l.abort()
	return true
}
