package limits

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

func (t *rateTable) getCells(a Account) (first, second *time.Duration) {
	hash := maphash.Comparable(t.seed, a)
	return &t.refillTimes[0][hash%rateTableRowLength], &t.refillTimes[1][hash>>32%rateTableRowLength]
}

func (t *rateTable) getDebt(a Account, now time.Time) time.Duration {
	first, second := t.getCells(a)
	return max(0, min(*first, *second)-now.Sub(t.startTime))
}

// raiseDebt makes the account's debt at least debt.
func (t *rateTable) raiseDebt(a Account, debt time.Duration, now time.Time) {
	first, second := t.getCells(a)
	refillTime := now.Sub(t.startTime) + debt
	*first, *second = max(*first, refillTime), max(*second, refillTime)
}

// RateTables has a rateTable for each quota. It is safe for concurrent use, and the zero value is empty.
type RateTables struct {
	mutex  sync.Mutex
	tables map[*Quota]*rateTable
}

func (t *RateTables) getTable(q *Quota, now time.Time) *rateTable {
	if t.tables == nil {
		t.tables = make(map[*Quota]*rateTable)
	}
	if t.tables[q] == nil {
		t.tables[q] = &rateTable{seed: maphash.MakeSeed(), startTime: now}
	}
	return t.tables[q]
}

// TakeTokens applies all charges, unless the bucket of one that is positive is empty.
func (t *RateTables) TakeTokens(charges []Charge, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range charges {
		if c.Amount > 0 && t.getTable(c.Quota, now).getDebt(c.Account, now) >= c.Quota.GetBurstDuration() {
			return false
		}
	}
	for _, c := range charges {
		table := t.getTable(c.Quota, now)
		table.raiseDebt(c.Account, min(table.getDebt(c.Account, now)+time.Duration(c.Amount)*c.Quota.Interval, cmp.Or(c.Quota.MaxDebt, math.MaxInt64)), now)
	}
	return true
}

// IsInUse reports whether the account has used more than 1/64 of its burst.
func (t *RateTables) IsInUse(q *Quota, a Account) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	return t.getTable(q, now).getDebt(a, now) > q.GetBurstDuration()/64
}
