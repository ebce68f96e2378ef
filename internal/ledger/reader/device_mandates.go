package reader

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ListDeviceMandates returns the patient's active mandates that name deviceKey,
// all from one state. An unknown patient has none.
func (r *Reader) ListDeviceMandates(patient protocol.PatientID, deviceKey protocol.PublicKey, nowMs int64) (*fedfencev1.ListDeviceMandatesResponse, error) {
	return readSnapshot(r, &patient, func(s *Snapshot) (response *fedfencev1.ListDeviceMandatesResponse, err error) {
		response = &fedfencev1.ListDeviceMandatesResponse{Cluster: s.GetClusterInfo(nowMs)}
		for _, p := range s.Patient.Participations {
			mandate, err := p.readDeviceMandate(s, deviceKey, response.Cluster.TimeMs)
			if err != nil {
				return nil, err
			}
			if mandate == nil {
				continue
			}
			response.Mandates = append(response.Mandates, mandate)
		}
		if len(response.Mandates) > 0 {
			response.PatientKey = s.Patient.Key
		}
		hasSignerKey := func(mandate *fedfencev1.DeviceMandate) bool { return len(mandate.Grant.SignerKey) > 0 }
		if slices.ContainsFunc(response.Mandates, hasSignerKey) {
			response.KeyAuthorizations, err = readKeyAuthorizations(s, patient, s.Patient.KeyGeneration)
		}
		return response, err
	})
}

// readDeviceMandate returns nil unless the patient's last mandate is active at timeMs and names deviceKey.
func (p Participation) readDeviceMandate(reader pebble.Reader, deviceKey protocol.PublicKey, timeMs int64) (*fedfencev1.DeviceMandate, error) {
	if !p.IsActive {
		return nil, nil
	}
	record, grant, err := schema.ReadGrant(reader, p.Position)
	if err != nil || !grant.NamesDevice(deviceKey) || consent.IsExpired(grant.ExpiryMs, timeMs) {
		return nil, err
	}
	terms, err := findTermsAt(reader, p.Study, record.Position)
	if err != nil {
		return nil, err
	}
	return &fedfencev1.DeviceMandate{
		Grant: record.Command.GetGrant(), Index: p.Index, Position: record.Position,
		SignedTerms: terms, Spent: p.Spent, RoundDurationMs: p.Study.Config.DurationMs, StudyName: p.Study.Name,
		Coverage: p.getCoverage(consent.Mandate{Scope: grant.Scope, GrantPosition: record.Position, ExpiryMs: grant.ExpiryMs}, timeMs),
	}, nil
}
