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

// invitationCancellation has the number of cancellations of a patient's invitation, and the position of the latest.
type invitationCancellation struct {
	count    uint32
	position uint64
}

func validateCancellation(cancellation *fedfencev1.CancelInvitations) error {
	for i, patientID := range cancellation.GetPatientIds() {
		if _, err := protocol.IDFromBytes(patientID); err != nil {
			return fmt.Errorf("patient_ids[%d]: %w", i, err)
		}
	}
	return nil
}

// cancelInvitations skips an enrolled patient, whose code for a replacement key must stay valid. It also skips one
// with a cancellation after ReadPosition: that has ended the codes that the caller meant, and later codes are not the caller's to end.
func (t *transaction) cancelInvitations(cancellation *fedfencev1.CancelInvitations) {
	for _, patientID := range cancellation.GetPatientIds() {
		patient := protocol.PatientID(patientID)
		previous := t.store.cancellations[patient]
		if t.store.patients.getPatient(patient).getKeyGeneration() > 0 || previous.position > cancellation.GetReadPosition() {
			continue
		}
		latest := invitationCancellation{count: previous.count + 1, position: t.Position}
		t.store.cancellations[patient] = latest
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(t.buffer[:0], latest.count), latest.position)
		t.setRow(schema.CancellationTable.NewKey().AddBytes(patientID), value)
	}
}

func (s *store) loadCancellationCounts() error {
	s.cancellations = make(map[protocol.PatientID]invitationCancellation)
	return schema.ScanPrefix(s.db, schema.CancellationTable.NewKey(), func(k schema.Key, value []byte) error {
		if len(k) != 1+schema.PatientIDSize || len(value) != 4+8 {
			return schema.NewMalformedRowError(schema.CancellationTable)
		}
		s.cancellations[protocol.PatientID(k[1:])] = invitationCancellation{count: binary.BigEndian.Uint32(value), position: binary.BigEndian.Uint64(value[4:])}
		return nil
	})
}
