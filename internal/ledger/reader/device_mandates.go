package reader

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ListDeviceMandates returns the patient's active and suspended mandates that name deviceKey,
// all from one state. An unknown patient has none.
func (r *Reader) ListDeviceMandates(patient protocol.PatientID, deviceKey protocol.PublicKey, nowMs int64) (*fedfencev1.ListDeviceMandatesResponse, error) {
	return readSnapshot(r, &patient, func(s *Snapshot) (response *fedfencev1.ListDeviceMandatesResponse, err error) {
		response = &fedfencev1.ListDeviceMandatesResponse{Cluster: s.GetClusterInfo(nowMs)}
		for _, p := range s.Patient.Participations {
			mandate, err := p.readDeviceMandate(s, patient, deviceKey, response.Cluster.TimeMs)
			switch {
			case err != nil:
				return nil, err
			case mandate == nil:
			case p.IsActive:
				response.Mandates = append(response.Mandates, mandate)
			default:
				response.SuspendedMandates = append(response.SuspendedMandates, mandate)
			}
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

// readDeviceMandate returns nil unless the patient's last mandate is active or suspended at timeMs and names deviceKey.
func (p Participation) readDeviceMandate(s *Snapshot, patient protocol.PatientID, deviceKey protocol.PublicKey, timeMs int64) (*fedfencev1.DeviceMandate, error) {
	if isSuspended, err := p.isSuspended(s, patient); err != nil || !p.IsActive && !isSuspended {
		return nil, err
	}
	record, grant, err := schema.ReadGrant(s, p.Position)
	if err != nil || !grant.NamesDevice(deviceKey) || consent.IsExpired(grant.ExpiryMs, timeMs) || grant.KeyGeneration != s.Patient.KeyGeneration {
		return nil, err
	}
	if !p.IsActive {
		return &fedfencev1.DeviceMandate{Grant: record.Command.GetGrant(), Position: record.Position, StudyName: p.Study.Name}, nil
	}
	terms, err := findTermsAt(s, p.Study, record.Position)
	if err != nil {
		return nil, err
	}
	return &fedfencev1.DeviceMandate{
		Grant: record.Command.GetGrant(), Index: p.Index, Position: record.Position,
		SignedTerms: terms, Spent: p.Spent, RoundDurationMs: p.Study.Config.DurationMs, StudyName: p.Study.Name,
		Coverage: p.getCoverage(consent.Mandate{Scope: grant.Scope, GrantPosition: record.Position, ExpiryMs: grant.ExpiryMs}, timeMs),
	}, nil
}

// isSuspended is also true of a mandate that a revocation of all studies ended before the restore. Revoking it again is harmless.
func (p Participation) isSuspended(reader pebble.Reader, patient protocol.PatientID) (isGrant bool, err error) {
	if !p.PrecedesRestore {
		return false, nil
	}
	err = schema.ReadRequiredRow(reader, schema.GetHistoryKey(patient, p.Position), func(value []byte) error {
		event, err := schema.ParseConsentEvent(value)
		isGrant = event.IsGrant
		return err
	})
	return isGrant, err
}
