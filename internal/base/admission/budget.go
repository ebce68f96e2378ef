package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// EvictionInterval is the time between two searches for stalled connections, while a resource has waiters.
const EvictionInterval = 100 * time.Millisecond

// Holder is the connection of a Reservation.
type Holder interface {
	// EvictIfStalled closes the connection if its client makes no progress. It must not block.
	EvictIfStalled() bool
}

// Budget bounds the memory of transfers in progress. A transfer is charged as its bytes
// arrive, so a slow one displaces no other with memory that it has not filled.
//
// A transfer grows only while the free memory would let it finish, as in the banker's
// algorithm, so partial transfers cannot deadlock. While any waits, stalled ones are evicted.
type Budget struct {
	limitBytes int64

	mutex     sync.Mutex
	freeBytes int64
	holders   map[*Reservation]struct{}
	// waiters have started transfers first, those nearest to their end first, and then the others in order of arrival.
	waiters      []*Reservation
	evictionTime time.Time
}

// NewBudget returns a budget of limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{limitBytes: limitBytes, freeBytes: limitBytes, holders: make(map[*Reservation]struct{})}
}

// Reservation is the memory of one transfer. It is not safe for concurrent use.
type Reservation struct {
	budget                       *Budget
	holder                       Holder
	chargedBytes, remainingBytes int64
	// granted receives a value when a waiter has been charged requestedBytes.
	requestedBytes int64
	granted        chan struct{}
}

// NewReservation returns an empty reservation that is charged at most maxBytes, and at most the whole budget.
func (b *Budget) NewReservation(holder Holder, maxBytes int64) *Reservation {
	return &Reservation{budget: b, holder: holder, remainingBytes: min(maxBytes, b.limitBytes)}
}

// Grow charges byteCount more bytes, or returns the error of ctx.
func (r *Reservation) Grow(ctx context.Context, byteCount int64) error {
	if r.chargeOrEnqueue(byteCount) {
		return nil
	}
	ticks := time.Tick(EvictionInterval)
	for {
		r.budget.evictStalledHolders()
		select {
		case <-r.granted:
			return nil
		case <-ticks:
		case <-ctx.Done():
			r.leaveQueue()
			return ctx.Err()
		}
	}
}

func (r *Reservation) chargeOrEnqueue(byteCount int64) (isCharged bool) {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.requestedBytes = min(byteCount, r.remainingBytes)
	if r.remainingBytes <= b.freeBytes && (r.chargedBytes > 0 || len(b.waiters) == 0 || r.remainingBytes < b.waiters[0].remainingBytes/2) {
		r.chargeRequestedBytes()
		return true
	}
	index := len(b.waiters)
	if r.chargedBytes > 0 {
		index, _ = slices.BinarySearchFunc(b.waiters, r, func(waiter, r *Reservation) int {
			if waiter.chargedBytes == 0 {
				return 1
			}
			return cmp.Compare(waiter.remainingBytes, r.remainingBytes)
		})
	}
	r.granted, b.waiters = make(chan struct{}, 1), slices.Insert(b.waiters, index, r)
	return false
}

func (r *Reservation) chargeRequestedBytes() {
	if r.chargedBytes == 0 {
		r.budget.holders[r] = struct{}{}
	}
	r.budget.freeBytes -= r.requestedBytes
	r.remainingBytes -= r.requestedBytes
	r.chargedBytes += r.requestedBytes
}

func (r *Reservation) leaveQueue() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *Reservation) bool { return waiter == r })
	b.wakeWaiters()
}

// Release returns all charged bytes, and ends the reservation.
func (r *Reservation) Release() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.holders, r)
	b.freeBytes += r.chargedBytes
	r.chargedBytes = 0
	b.wakeWaiters()
}

// wakeWaiters resumes only as many transfers as can all finish.
func (b *Budget) wakeWaiters() {
	for availableBytes := b.freeBytes; len(b.waiters) > 0 && b.waiters[0].remainingBytes <= availableBytes; b.waiters = b.waiters[1:] {
		waiter := b.waiters[0]
		availableBytes -= waiter.remainingBytes
		waiter.chargeRequestedBytes()
		waiter.granted <- struct{}{}
	}
}

func (b *Budget) evictStalledHolders() {
	var holders []Holder
	b.mutex.Lock()
	if now := time.Now(); now.Sub(b.evictionTime) >= EvictionInterval/2 {
		b.evictionTime = now
		for r := range b.holders {
			holders = append(holders, r.holder)
		}
	}
	b.mutex.Unlock()
	for _, holder := range holders {
		holder.EvictIfStalled()
	}
}
