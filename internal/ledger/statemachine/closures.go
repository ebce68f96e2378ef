package statemachine

import (
	"encoding/binary"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const reasonAccountClosed = fedfencev1.RejectionReason_REJECTION_REASON_ACCOUNT_CLOSED

// checkAccountOpen applies only to a grant. A closed account's keys can still be replaced, because they read its audit.
func (r rules) checkAccountOpen(patient protocol.PatientID) *fedfencev1.Rejection {
	if _, isClosed := r.store.closureTimes[patient]; isClosed {
		return newRejection(reasonAccountClosed, "the account is closed, and can grant no mandate: the registrar can open a new one")
	}
	return nil
}

// closeAccount keeps the time of the first closure.
func (t *transaction) closeAccount(patient protocol.PatientID) {
	if _, isClosed := t.store.closureTimes[patient]; !isClosed {
		timeMs := max(t.TimeMs, 1) // An audit has 0 for an open account.
		t.store.closureTimes[patient] = timeMs
		t.setRow(schema.ClosureTable.NewKey().AddBytes(patient[:]), binary.BigEndian.AppendUint64(t.buffer[:0], uint64(timeMs)))
	}
}

func (s *store) loadClosures() error {
	s.closureTimes = make(map[protocol.PatientID]int64)
	return schema.ScanPrefix(s.db, schema.ClosureTable.NewKey(), func(k schema.Key, value []byte) error {
		if len(k) != 1+schema.PatientIDSize || len(value) != 8 {
			return schema.NewMalformedRowError(schema.ClosureTable)
		}
		s.closureTimes[protocol.PatientID(k[1:])] = int64(binary.BigEndian.Uint64(value))
		return nil
	})
}

// IsAccountClosed returns false for an unknown patient.
func (l *Ledger) IsAccountClosed(patient protocol.PatientID) bool {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.checkAccountOpen(patient) != nil
}
