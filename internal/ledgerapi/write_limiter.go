package ledgerapi

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// A patient may send writeBurstCount writes at once, and then one per writeInterval.
	writeInterval   = 10 * time.Millisecond
	writeBurstCount = 200
	// maxWriteDebt caps the delay that one large batch causes afterwards.
	maxWriteDebt         = 2 * time.Second
	limiterSlotCount     = 1 << 18
	limiterRetryInterval = 50 * time.Millisecond
)

var errWriteRate = newUnavailableError("the patient's other writes exceeded the rate limit until this one timed out")

// writeLimiter is a token bucket per patient. Patients hash into a fixed table
// under a secret seed, so its size does not depend on their number.
type writeLimiter struct {
	seed      maphash.Seed
	startTime time.Time
	mutex     sync.Mutex
	// refillTimes holds, as time since startTime, when each bucket is full again.
	refillTimes []time.Duration
}

func newWriteLimiter() *writeLimiter {
	return &writeLimiter{seed: maphash.MakeSeed(), startTime: time.Now(), refillTimes: make([]time.Duration, limiterSlotCount)}
}

// takeTokens charges one write to each element of patients, unless one of their buckets is empty.
func (l *writeLimiter) takeTokens(patients []protocol.PatientID, now time.Time) bool {
	const burstDuration = writeBurstCount * writeInterval
	elapsed := now.Sub(l.startTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, patient := range patients {
		if *l.getRefillTime(patient) >= elapsed+burstDuration {
			return false
		}
	}
	for _, patient := range patients {
		refillTime := l.getRefillTime(patient)
		*refillTime = min(max(*refillTime, elapsed)+writeInterval, elapsed+burstDuration+maxWriteDebt)
	}
	return true
}

func (l *writeLimiter) getRefillTime(patient protocol.PatientID) *time.Duration {
	return &l.refillTimes[maphash.Bytes(l.seed, patient[:])%limiterSlotCount]
}

type proposeFunc func(context.Context, ...*fedfencev1.Command) ([]*fedfencev1.Result, error)

// awaitWriteTokens delays authenticated writes while one of their patients floods
// the ledger, except revocations that end a mandate. If commands has both kinds, it
// proposes those revocations at once. Proposing them again returns their records.
func (s *server) awaitWriteTokens(ctx context.Context, patients []protocol.PatientID, commands []*fedfencev1.Command, awaitBarrier func(context.Context) error, propose proposeFunc) error {
	for attempt := 0; !s.writeLimiter.takeTokens(patients, time.Now()); attempt++ {
		if attempt == 0 {
			s.metrics.delayedWrites.Inc()
			// Stale state could hide the mandate that a revocation ends.
			if err := awaitBarrier(ctx); err != nil {
				return err
			}
		}
		exempt, err := s.selectExemptRevocations(commands)
		if err != nil || len(exempt) == len(commands) {
			return err
		}
		if len(exempt) > 0 {
			if _, err := propose(ctx, exempt...); err != nil {
				return err
			}
		}
		if timeutil.Sleep(ctx, limiterRetryInterval) != nil {
			return errWriteRate
		}
	}
	return nil
}

// selectExemptRevocations returns, for each active mandate that commands revoke, the first revocation that ends it.
func (s *server) selectExemptRevocations(commands []*fedfencev1.Command) (exempt []*fedfencev1.Command, err error) {
	ended := make(map[[2]uint32]bool)
	for _, command := range commands {
		if command.GetRevocation() == nil {
			continue
		}
		mandates := s.ledger.FindEndedMandates(command)
		if len(mandates) == 0 {
			continue
		}
		if isRecorded, err := s.ledger.IsRecorded(command); err != nil {
			return nil, err
		} else if isRecorded {
			continue
		}
		previousCount := len(ended)
		for _, mandate := range mandates {
			ended[[2]uint32{mandate.GetStudyId(), mandate.GetIndex()}] = true
		}
		if len(ended) > previousCount {
			exempt = append(exempt, command)
		}
	}
	return exempt, nil
}
