package server

import (
	"hash/maphash"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const rateTableRowLength = 1 << 17

// rateTable is a token bucket per patient, measured as the time that its refill takes. It is a
// count-min sketch under a secret seed: its size does not depend on the number of patients, and
// another's debt counts only for a patient who shares both cells. It is not safe for concurrent use.
type rateTable struct {
	seed      maphash.Seed
	startTime time.Time
	// refillTimes holds, as time since startTime, when each bucket is full again.
	refillTimes [2][rateTableRowLength]time.Duration
}

func newRateTable() *rateTable { return &rateTable{seed: maphash.MakeSeed(), startTime: time.Now()} }

func (t *rateTable) getCells(patient protocol.PatientID) (first, second *time.Duration) {
	hash := maphash.Bytes(t.seed, patient[:])
	return &t.refillTimes[0][hash%rateTableRowLength], &t.refillTimes[1][hash>>32%rateTableRowLength]
}

func (t *rateTable) getDebt(patient protocol.PatientID, now time.Time) time.Duration {
	first, second := t.getCells(patient)
	return max(0, min(*first, *second)-now.Sub(t.startTime))
}

// raiseDebt makes the patient's debt at least debt.
func (t *rateTable) raiseDebt(patient protocol.PatientID, debt time.Duration, now time.Time) {
	first, second := t.getCells(patient)
	refillTime := now.Sub(t.startTime) + debt
	*first, *second = max(*first, refillTime), max(*second, refillTime)
}
