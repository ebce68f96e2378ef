package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// A patient may send writeBurstCount writes at once, and then one per writeInterval.
	writeInterval   = 10 * time.Millisecond
	writeBurstCount = 200
	// maxTokenDeficit caps the delay that one large batch causes afterwards.
	maxTokenDeficit = 2 * time.Second
	// A patient may add writeBurstBytes to the ledger at once, which is thousands of
	// writes, and then 256 bytes per second, or 22 MB per day, at each replica.
	byteInterval    = time.Second / 256
	writeBurstBytes = 4 << 20
	// recordOverheadBytes stands for the index rows and Merkle nodes of a record.
	recordOverheadBytes = 256
	// uncheckedDebt is the byte debt up to which a repeated write is charged too, which saves a lookup.
	uncheckedDebt        = writeBurstBytes / 16 * byteInterval
	limiterRetryInterval = 50 * time.Millisecond
)

var errWriteRate = newUnavailableError("the patient's other writes exceeded the rate limit until this one was canceled")

// writeLimiter limits the number of each patient's writes, for CPU time, and their size, for disk space.
type writeLimiter struct {
	mutex         sync.Mutex
	counts, bytes *rateTable
}

func newWriteLimiter() *writeLimiter {
	return &writeLimiter{counts: newRateTable(), bytes: newRateTable()}
}

// writeCharge is the cost of one write. byteCount is 0 if the ledger holds it already.
type writeCharge struct {
	patient   protocol.PatientID
	byteCount int
}

// takeTokens applies all charges, unless one of their buckets is empty.
func (l *writeLimiter) takeTokens(charges []writeCharge, now time.Time) bool {
	const burstDuration = writeBurstCount * writeInterval
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, c := range charges {
		if l.counts.getDebt(c.patient, now) >= burstDuration || c.byteCount > 0 && l.bytes.getDebt(c.patient, now) >= writeBurstBytes*byteInterval {
			return false
		}
	}
	for _, c := range charges {
		l.counts.raiseDebt(c.patient, min(l.counts.getDebt(c.patient, now)+writeInterval, burstDuration+maxTokenDeficit), now)
		l.bytes.raiseDebt(c.patient, l.bytes.getDebt(c.patient, now)+time.Duration(c.byteCount)*byteInterval, now)
	}
	return true
}

func (l *writeLimiter) getByteDebt(patient protocol.PatientID) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bytes.getDebt(patient, time.Now())
}

// computeCharges lets neither retries nor a third party's replays use up a patient's bytes.
func (s *server) computeCharges(patients []protocol.PatientID, commands []*fedfencev1.Command) ([]writeCharge, error) {
	charges := make([]writeCharge, len(patients))
	for i, patient := range patients {
		charges[i] = writeCharge{patient, proto.Size(commands[i]) + recordOverheadBytes}
		if s.writeLimiter.getByteDebt(patient) <= uncheckedDebt && !slices.Contains(patients[:i], patient) {
			continue
		}
		if isRecorded, err := s.ledger.IsRecorded(commands[i]); err != nil {
			return nil, err
		} else if isRecorded {
			charges[i].byteCount = 0
		}
	}
	return charges, nil
}

type proposeFunc func(context.Context, ...*fedfencev1.Command) ([]*fedfencev1.Result, error)

// awaitWriteTokens delays authenticated writes while one of their patients floods
// the ledger, except revocations that end a mandate. If commands has both kinds, it
// proposes those revocations at once. Proposing them again returns their records.
func (s *server) awaitWriteTokens(ctx context.Context, patients []protocol.PatientID, commands []*fedfencev1.Command, awaitBarrier func(context.Context) error, propose proposeFunc) error {
	charges, err := s.computeCharges(patients, commands)
	if err != nil {
		return err
	}
	for attempt := 0; !s.writeLimiter.takeTokens(charges, time.Now()); attempt++ {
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
		// A flood of delayed writes must not keep other patients' connections out.
		httpserver.GetCall(ctx).BeginWait()
		err = timeutil.Sleep(ctx, limiterRetryInterval)
		if httpserver.GetCall(ctx).EndWait(); err != nil {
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
