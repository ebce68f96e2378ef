package admission

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"
)

// EvictionInterval is the time between two searches for stalled connections, while a resource has waiters.
const EvictionInterval = 100 * time.Millisecond

// queueTimePerByte postpones a waiter by 1 s for each 4 MB, so small transfers pass large ones without starving them.
const queueTimePerByte = 250 * time.Nanosecond

// ErrTooManyWaiters ends a wait that LimitWaiters has displaced.
var ErrTooManyWaiters = errors.New("too many transfers wait for memory")

// Holder is the connection of a Reservation.
type Holder interface {
	// EvictIfStalled closes the connection if its client makes no progress. It must not block.
	EvictIfStalled() bool
}

// LeaseHolder is a Holder whose client can open any number of connections, so that no minimum rate would free memory.
// The oldest transfers that fit in half of a Budget are evicted only if stalled, so slow ones complete in turn.
// The other half stays available to fast ones.
type LeaseHolder interface {
	Holder
	// EvictIfExpired ends the transfer if its lease has expired, whatever its progress. It must not block.
	EvictIfExpired() bool
}

// Budget bounds the memory of transfers in progress. A transfer is charged as its bytes
// arrive, so a slow one displaces no other with memory that it has not filled.
//
// A transfer grows only while the free memory would let it finish, as in the banker's
// algorithm, so partial transfers cannot deadlock. While any waits, stalled ones are evicted, the largest first.
type Budget struct {
	limitBytes int64
	// maxWaiterCount is 0 for no limit.
	maxWaiterCount int

	mutex     sync.Mutex
	freeBytes int64
	holders   map[*Reservation]struct{}
	// startedCount transfers have been charged.
	startedCount uint64
	// waiters have started transfers first, those nearest to their end first, and then the others by queueTime.
	waiters      []*Reservation
	evictionTime time.Time
}

// NewBudget returns a budget of limitBytes.
func NewBudget(limitBytes int64) *Budget {
	return &Budget{limitBytes: limitBytes, freeBytes: limitBytes, holders: make(map[*Reservation]struct{})}
}

// LimitWaiters makes each waiter beyond maxCount displace the one that needs the most memory, and of those the oldest.
// Waiters are then ordered only by that need, so a flood of large ones delays no smaller one.
// It must precede the first reservation.
func (b *Budget) LimitWaiters(maxCount int) { b.maxWaiterCount = maxCount }

// Reservation is the memory of one transfer. It is not safe for concurrent use.
type Reservation struct {
	budget                       *Budget
	holder                       Holder
	chargedBytes, remainingBytes int64
	// startIndex orders the transfers by their first charge.
	startIndex uint64
	// granted receives nil when a waiter has been charged requestedBytes, or ErrTooManyWaiters.
	requestedBytes int64
	granted        chan error
	queueTime      time.Time
}

// NewReservation returns an empty reservation that is charged at most maxBytes, and at most the whole budget.
func (b *Budget) NewReservation(holder Holder, maxBytes int64) *Reservation {
	return &Reservation{budget: b, holder: holder, remainingBytes: min(maxBytes, b.limitBytes)}
}

// Grow charges byteCount more bytes, or returns the error of ctx or ErrTooManyWaiters.
func (r *Reservation) Grow(ctx context.Context, byteCount int64) error {
	if r.chargeOrEnqueue(byteCount) {
		return nil
	}
	ticks := time.Tick(EvictionInterval)
	for {
		r.budget.evictStalledHolders()
		select {
		case err := <-r.granted:
			return err
		case <-ticks:
		case <-ctx.Done():
			r.leaveQueue()
			return ctx.Err()
		}
	}
}

// TryGrow is Grow, but reports false instead of waiting.
func (r *Reservation) TryGrow(byteCount int64) bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.chargeIfFree(byteCount)
}

func (r *Reservation) chargeIfFree(byteCount int64) bool {
	b := r.budget
	r.requestedBytes = min(byteCount, r.remainingBytes)
	if r.remainingBytes > b.freeBytes || r.chargedBytes == 0 && len(b.waiters) > 0 && r.remainingBytes >= b.waiters[0].remainingBytes/2 {
		return false
	}
	r.chargeRequestedBytes()
	return true
}

func (r *Reservation) chargeOrEnqueue(byteCount int64) (isCharged bool) {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.chargeIfFree(byteCount) {
		return true
	}
	var arrivalTime time.Time
	if r.chargedBytes == 0 && b.maxWaiterCount == 0 {
		arrivalTime = time.Now()
	}
	r.queueTime = arrivalTime.Add(time.Duration(r.remainingBytes) * queueTimePerByte)
	index := sort.Search(len(b.waiters), func(i int) bool { return b.waiters[i].queueTime.After(r.queueTime) })
	r.granted, b.waiters = make(chan error, 1), slices.Insert(b.waiters, index, r)
	if index == 0 {
		b.wakeWaiters()
	}
	if b.maxWaiterCount > 0 && len(b.waiters) > b.maxWaiterCount {
		largest := slices.MaxFunc(b.waiters, func(a, b *Reservation) int { return cmp.Compare(a.remainingBytes, b.remainingBytes) })
		b.removeWaiter(largest)
		largest.granted <- ErrTooManyWaiters
	}
	return false
}

func (r *Reservation) chargeRequestedBytes() {
	if r.chargedBytes == 0 {
		r.budget.holders[r] = struct{}{}
		r.startIndex = r.budget.startedCount
		r.budget.startedCount++
	}
	r.budget.freeBytes -= r.requestedBytes
	r.remainingBytes -= r.requestedBytes
	r.chargedBytes += r.requestedBytes
}

func (r *Reservation) leaveQueue() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeWaiter(r)
}

func (b *Budget) removeWaiter(r *Reservation) {
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *Reservation) bool { return waiter == r })
	b.wakeWaiters()
}

// TryShrink returns the charged bytes beyond byteCount. It reports false, and changes nothing, if more must be charged.
func (r *Reservation) TryShrink(byteCount int64) bool {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if byteCount = min(byteCount, b.limitBytes); byteCount > r.chargedBytes {
		return false
	}
	b.freeBytes, r.chargedBytes = b.freeBytes+r.chargedBytes-byteCount, byteCount
	b.wakeWaiters()
	return true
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
		waiter.granted <- nil
	}
}

// IsHalfFull reports whether at least half of the budget is charged.
func (b *Budget) IsHalfFull() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.freeBytes <= b.limitBytes/2
}

// evictStalledHolders evicts no more than the waiters need.
func (b *Budget) evictStalledHolders() {
	var candidates []Reservation
	b.mutex.Lock()
	missingBytes := -b.freeBytes
	if now := time.Now(); now.Sub(b.evictionTime) >= EvictionInterval/2 {
		b.evictionTime = now
		// The transfers that were resumed last may have sent nothing since.
		b.wakeWaiters()
		for r := range b.holders {
			candidates = append(candidates, *r)
		}
		for _, r := range b.waiters {
			missingBytes += r.remainingBytes
		}
	}
	b.mutex.Unlock()
	slices.SortFunc(candidates, func(a, b Reservation) int { return cmp.Compare(a.startIndex, b.startIndex) })
	isExempt, exemptBytes := make(map[uint64]bool), int64(0)
	for _, r := range candidates {
		if totalBytes := exemptBytes + r.chargedBytes + r.remainingBytes; totalBytes <= b.limitBytes/2 {
			isExempt[r.startIndex], exemptBytes = true, totalBytes
		}
	}
	slices.SortFunc(candidates, func(a, b Reservation) int { return cmp.Compare(b.chargedBytes, a.chargedBytes) })
	for _, r := range candidates {
		lease, hasLease := r.holder.(LeaseHolder)
		if missingBytes > 0 && (r.holder.EvictIfStalled() || hasLease && !isExempt[r.startIndex] && lease.EvictIfExpired()) {
			missingBytes -= r.chargedBytes
		}
	}
}
