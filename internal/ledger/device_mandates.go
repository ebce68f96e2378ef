package ledger

import (
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ListDeviceMandates returns the patient's active mandates that name deviceKey,
// all from one state. An unknown patient has none.
func (l *Ledger) ListDeviceMandates(ctx context.Context, patient protocol.PatientID, deviceKey protocol.PublicKey, nowMs int64) (*fedfencev1.ListDeviceMandatesResponse, error) {
	r := l.lockRules()
	entry := r.store.patients.getPatient(patient)
	keyGeneration, active := entry.getKeyGeneration(), entry.listActiveMandates(protocol.AllStudies)
	positions := make([]uint64, len(active))
	for i, mandate := range active {
		positions[i] = entry.getLastPosition(mandate.StudyId)
	}
	r.store.tableMutex.RUnlock()
	// ApplyEntry changes the tables before it commits their records.
	if err := l.WaitForPosition(ctx, slices.Max(append(positions, 0))); err != nil {
		return nil, err
	}
	return readStore(l, func(s *store) (response *fedfencev1.ListDeviceMandatesResponse, err error) {
		response = new(fedfencev1.ListDeviceMandatesResponse)
		for _, position := range positions {
			record, err := readRecord(s.db, position)
			if err != nil {
				return nil, err
			}
			grant, err := parseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
			if err != nil {
				return nil, err
			}
			if grant.NamesDevice(deviceKey) && !consent.IsExpired(grant.ExpiryMs, max(nowMs, r.TimeMs)) {
				response.Mandates = append(response.Mandates, &fedfencev1.DeviceMandate{Grant: record.Command.GetGrant(), Index: record.Granted.Index, Position: position})
			}
		}
		if len(response.Mandates) > 0 {
			response.PatientKey, err = l.GetPatientKey(patient, keyGeneration)
		}
		return response, err
	})
}
