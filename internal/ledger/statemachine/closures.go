package statemachine

import (
	"encoding/binary"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const reasonAccountClosed = fedfencev1.RejectionReason_REJECTION_REASON_ACCOUNT_CLOSED

type accountClosure struct {
	// timeMs is the ledger time of the first closure.
	timeMs int64
	// count includes repetitions, each of which cancels the enrollment codes issued before it.
	count uint32
}

// checkAccountOpen applies only to a grant. A closed account's keys can still be replaced, because they read its audit.
func (r rules) checkAccountOpen(patient protocol.PatientID) *fedfencev1.Rejection {
	if _, isClosed := r.store.closures[patient]; isClosed {
		return newRejection(reasonAccountClosed, "the account is closed, and can grant no mandate: the registrar can open a new one")
	}
	return nil
}

// closeAccount keeps the time of the first closure. Those before ArchiveClusterVersion count as one.
func (t *transaction) closeAccount(patient protocol.PatientID) {
	closure, isClosed := t.store.closures[patient]
	if !isClosed {
		closure.timeMs = max(t.TimeMs, 1) // An audit has 0 for an open account.
	} else if t.ClusterVersion < ArchiveClusterVersion {
		return
	}
	closure.count++
	t.store.closures[patient] = closure
	value := binary.BigEndian.AppendUint64(t.buffer[:0], uint64(closure.timeMs))
	if closure.count > 1 {
		value = binary.BigEndian.AppendUint32(value, closure.count)
	}
	t.setRow(schema.ClosureTable.NewKey().AddBytes(patient[:]), value)
}

func (s *store) loadClosures() error {
	s.closures = make(map[protocol.PatientID]accountClosure)
	return schema.ScanPrefix(s.db, schema.ClosureTable.NewKey(), func(k schema.Key, value []byte) error {
		if len(k) != 1+schema.PatientIDSize || len(value) != 8 && len(value) != 12 {
			return schema.NewMalformedRowError(schema.ClosureTable)
		}
		closure := accountClosure{timeMs: int64(binary.BigEndian.Uint64(value)), count: 1}
		if len(value) > 8 {
			closure.count = binary.BigEndian.Uint32(value[8:])
		}
		s.closures[protocol.PatientID(k[1:])] = closure
		return nil
	})
}

func (r rules) countClosures(patient protocol.PatientID) uint32 {
	if r.ClusterVersion < ArchiveClusterVersion {
		return 0
	}
	return r.store.closures[patient].count + r.store.cancellations[patient].count
}

// CountClosures returns how often the patient's account was closed, or its invitation cancelled. It is 0 below ArchiveClusterVersion,
// where a replica of an earlier release could not verify an enrollment code that depends on it.
func (l *Ledger) CountClosures(patient protocol.PatientID) uint32 {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.countClosures(patient)
}

// IsAccountClosed returns false for an unknown patient.
func (l *Ledger) IsAccountClosed(patient protocol.PatientID) bool {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.checkAccountOpen(patient) != nil
}
