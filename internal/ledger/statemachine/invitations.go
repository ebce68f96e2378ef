package statemachine

import (
	"encoding/binary"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxCancellationBytes suffices for 1,000 patient IDs.
const maxCancellationBytes = 2 * maxCommandBytes

func validateCancellation(cancellation *fedfencev1.CancelInvitations) error {
	for i, patientID := range cancellation.GetPatientIds() {
		if _, err := protocol.IDFromBytes(patientID); err != nil {
			return fmt.Errorf("patient_ids[%d]: %w", i, err)
		}
	}
	return nil
}

// cancelInvitations skips an enrolled patient, whose code for a replacement key must stay valid.
func (t *transaction) cancelInvitations(cancellation *fedfencev1.CancelInvitations) {
	for _, patientID := range cancellation.GetPatientIds() {
		if patient := protocol.PatientID(patientID); t.store.patients.getPatient(patient).getKeyGeneration() == 0 {
			t.store.cancellationCounts[patient]++
			t.setRow(schema.CancellationTable.NewKey().AddBytes(patientID), binary.BigEndian.AppendUint32(t.buffer[:0], t.store.cancellationCounts[patient]))
		}
	}
}

func (s *store) loadCancellationCounts() error {
	s.cancellationCounts = make(map[protocol.PatientID]uint32)
	return schema.ScanPrefix(s.db, schema.CancellationTable.NewKey(), func(k schema.Key, value []byte) error {
		if len(k) != 1+schema.PatientIDSize || len(value) != 4 {
			return schema.NewMalformedRowError(schema.CancellationTable)
		}
		s.cancellationCounts[protocol.PatientID(k[1:])] = binary.BigEndian.Uint32(value)
		return nil
	})
}
