package checker

import (
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Porcupine's cost is quadratic in the operations of a partition, so large
// histories are sampled. A subset of the reads of a linearizable history is
// linearizable, so sampling raises no false alarm.
const (
	maxSampledPatientCount = 100_000
	maxSampledReadCount    = 4000
	partitionTimeout       = time.Minute
)

// Both a patient and a study are a register that only moves along a known chain:
// the position of the patient's last consent write, or the study's head version.
type (
	chainWrite struct{ from, to uint64 }
	chainRead  struct{ min, max uint64 }
)

var chainModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		value := state.(uint64)
		if write, ok := input.(chainWrite); ok {
			return write.from == value, write.to
		}
		read := input.(chainRead)
		return read.min <= value && value <= read.max, value
	},
}

func newOperation(input any, during history.Interval) porcupine.Operation {
	return porcupine.Operation{Input: input, Call: int64(during.Start), Return: int64(max(during.Start, during.End))}
}

func checkOperations(operations []porcupine.Operation) porcupine.CheckResult {
	return porcupine.CheckOperationsTimeout(chainModel, operations, partitionTimeout)
}

// checkLinearizability runs Porcupine on each study and on each sampled patient. A timeout is a violation.
func (c *checker) checkLinearizability(studies []*study) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var logMutex sync.Mutex
	requireLinearizable := func(invariant Invariant, operations []porcupine.Operation, format string, subject uint32) bool {
		result := checkOperations(operations)
		if result != porcupine.Ok {
			logMutex.Lock()
			defer logMutex.Unlock()
			c.addViolation(invariant, "%s are not shown to be linearizable: Porcupine's result is %s", fmt.Sprintf(format, subject), result)
		}
		return result == porcupine.Ok
	}
	for _, s := range studies {
		group.Go(func() error {
			requireLinearizable(VersionChain, c.listVersionOperations(s), "version reads of study %d", s.id)
			return nil
		})
	}
	for id, audits := range c.samplePatients() {
		group.Go(func() error {
			subject := c.ledger.patients[id]
			writes := c.listWriteOperations(subject)
			if requireLinearizable(WriteOrder, writes, "writes of the patient enrolled at position %d", subject.enrollPosition) && len(audits) > 0 {
				requireLinearizable(AuditAccuracy, append(writes, audits...), "audits of the patient enrolled at position %d", subject.enrollPosition)
			}
			return nil
		})
	}
	_ = group.Wait() // No task fails.
}

// samplePatients returns audited patients with their audits, and patients at a
// fixed stride of enrollment, about maxSampledPatientCount of each at most.
func (c *checker) samplePatients() map[protocol.PatientID][]porcupine.Operation {
	sample := make(map[protocol.PatientID][]porcupine.Operation)
	for _, audit := range c.audits {
		if operations, isSampled := sample[audit.patient]; len(operations) < maxSampledReadCount && (isSampled || len(sample) < maxSampledPatientCount) {
			sample[audit.patient] = append(operations, newOperation(chainRead{uint64(audit.lastWrite), uint64(audit.lastWrite)}, audit.during))
		}
	}
	stride := position(len(c.ledger.patients)/maxSampledPatientCount + 1)
	for id, subject := range c.ledger.patients {
		if subject.enrollPosition%stride == 0 && c.ledger.entries[subject.lastPosition].previous != 0 && sample[id] == nil {
			sample[id] = nil
		}
	}
	return sample
}

func (c *checker) listWriteOperations(subject patient) []porcupine.Operation {
	var operations []porcupine.Operation
	for at, e := range c.ledger.iterateEntriesBackward(subject.lastPosition) {
		during := history.Interval{Start: c.getEarliestSend(e), End: c.getLatestAcknowledgement(e)}
		operations = append(operations, newOperation(chainWrite{uint64(e.previous), uint64(at)}, during))
	}
	return operations
}

func (c *checker) listVersionOperations(s *study) []porcupine.Operation {
	var operations []porcupine.Operation
	for _, v := range s.versions[1:] {
		// No client calls Publish. It takes effect after its round opens and before the version is seen.
		during := history.Interval{Start: c.boundLedgerTime(v.round.openTimeMs).Start, End: v.firstSeen}
		operations = append(operations, newOperation(chainWrite{v.number - 1, v.number}, during))
	}
	for i := 0; i < len(s.reads); i += len(s.reads)/maxSampledReadCount + 1 {
		operations = append(operations, newOperation(chainRead{s.reads[i].minHead, s.reads[i].maxHead}, s.reads[i].during))
	}
	return operations
}
