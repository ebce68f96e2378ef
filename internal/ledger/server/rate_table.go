package server

import (
	"cmp"
	"hash/maphash"
	"math"
	"sync"
	"time"
)

const rateTableRowLength = 1 << 17

// rateTable is a token bucket per account, measured as the time that its refill takes. It is a
// count-min sketch under a secret seed: its size does not depend on the number of accounts, and
// another's debt counts only for an account that shares both cells.
type rateTable struct {
	seed      maphash.Seed
	startTime time.Time
	// refillTimes holds, as time since startTime, when each bucket is full again.
	refillTimes [2][rateTableRowLength]time.Duration
}

func (t *rateTable) getCells(a account) (first, second *time.Duration) {
	hash := maphash.Comparable(t.seed, a)
	return &t.refillTimes[0][hash%rateTableRowLength], &t.refillTimes[1][hash>>32%rateTableRowLength]
}

func (t *rateTable) getDebt(a account, now time.Time) time.Duration {
	first, second := t.getCells(a)
	return max(0, min(*first, *second)-now.Sub(t.startTime))
}

// raiseDebt makes the account's debt at least debt.
func (t *rateTable) raiseDebt(a account, debt time.Duration, now time.Time) {
	first, second := t.getCells(a)
	refillTime := now.Sub(t.startTime) + debt
	*first, *second = max(*first, refillTime), max(*second, refillTime)
}

// rateTables has a rateTable for each quota. It is safe for concurrent use, and the zero value is empty.
type rateTables struct {
	mutex  sync.Mutex
	tables map[*quota]*rateTable
}

func (t *rateTables) getTable(q *quota, now time.Time) *rateTable {
	if t.tables == nil {
		t.tables = make(map[*quota]*rateTable)
	}
	if t.tables[q] == nil {
		t.tables[q] = &rateTable{seed: maphash.MakeSeed(), startTime: now}
	}
	return t.tables[q]
}

// takeTokens applies all charges, unless the bucket of one that is positive is empty.
func (t *rateTables) takeTokens(charges []charge, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range charges {
		if c.amount > 0 && t.getTable(c.quota, now).getDebt(c.account, now) >= c.quota.getBurstDuration() {
			return false
		}
	}
	for _, c := range charges {
		table := t.getTable(c.quota, now)
		table.raiseDebt(c.account, min(table.getDebt(c.account, now)+time.Duration(c.amount)*c.quota.interval, cmp.Or(c.quota.maxDebt, math.MaxInt64)), now)
	}
	return true
}

// isInUse reports whether the account has used more than 1/64 of its burst.
func (t *rateTables) isInUse(q *quota, a account) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	return t.getTable(q, now).getDebt(a, now) > q.getBurstDuration()/64
}
