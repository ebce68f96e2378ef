package ledger

import (
	"bytes"
	"context"
	"errors"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ListDeviceMandates returns the patient's active mandates that name deviceKey,
// all from one state. An unknown patient has none.
func (l *Ledger) ListDeviceMandates(ctx context.Context, patient protocol.PatientID, deviceKey protocol.PublicKey, nowMs int64) (*fedfencev1.ListDeviceMandatesResponse, error) {
	response := new(fedfencev1.ListDeviceMandatesResponse)
	keyGeneration, err := readStore(l, func(s *store) (_ uint32, err error) {
		snapshot := s.db.NewSnapshot()
		defer func() { err = errors.Join(err, snapshot.Close()) }()
		a := &audit{reader: snapshot, response: new(fedfencev1.GetAuditResponse), studies: make(map[uint32]*studyAudit)}
		if err := a.readHistory(ctx, patient, nowMs); err != nil {
			return 0, err
		}
		for _, mandate := range a.response.Mandates {
			namesDevice := slices.ContainsFunc(mandate.DeviceKeys, func(key []byte) bool { return bytes.Equal(key, deviceKey) })
			if mandate.State != fedfencev1.MandateState_MANDATE_STATE_ACTIVE || !namesDevice {
				continue
			}
			record, err := readRecord(snapshot, mandate.GrantPosition)
			if err != nil {
				return 0, err
			}
			response.Mandates = append(response.Mandates,
				&fedfencev1.DeviceMandate{Grant: record.Command.GetGrant(), Index: mandate.Mandate.Index, Position: mandate.GrantPosition})
		}
		return a.response.KeyGeneration, nil
	})
	switch {
	case errors.Is(err, ErrNotFound):
		return new(fedfencev1.ListDeviceMandatesResponse), nil
	case err == nil && len(response.Mandates) > 0:
		response.PatientKey, err = l.GetPatientKey(patient, keyGeneration)
	}
	return response, err
}
