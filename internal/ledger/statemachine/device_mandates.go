package statemachine

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ListDeviceMandates returns the patient's active mandates that name deviceKey,
// all from one state. An unknown patient has none.
func (l *Ledger) ListDeviceMandates(ctx context.Context, patient protocol.PatientID, deviceKey protocol.PublicKey, nowMs int64) (*fedfencev1.ListDeviceMandatesResponse, error) {
	summary, err := l.summarizePatient(ctx, patient, nowMs)
	if err != nil {
		return nil, err
	}
	return readStore(l, func(s *store) (response *fedfencev1.ListDeviceMandatesResponse, err error) {
		response = &fedfencev1.ListDeviceMandatesResponse{Cluster: summary.GetClusterInfo(nowMs)}
		for _, p := range summary.participations {
			mandate, err := p.readDeviceMandate(s.db, deviceKey, summary.TimeMs)
			if err != nil {
				return nil, err
			}
			if mandate != nil {
				response.Mandates = append(response.Mandates, mandate)
			}
		}
		if len(response.Mandates) > 0 {
			response.PatientKey, err = l.GetPatientKey(patient, summary.keyGeneration)
		}
		hasSignerKey := func(mandate *fedfencev1.DeviceMandate) bool { return len(mandate.Grant.SignerKey) > 0 }
		if err == nil && slices.ContainsFunc(response.Mandates, hasSignerKey) {
			response.KeyAuthorizations, err = readKeyAuthorizations(s.db, patient, summary.keyGeneration)
		}
		return response, err
	})
}

// readDeviceMandate returns nil unless the patient's last mandate is active at timeMs and names deviceKey.
func (p participation) readDeviceMandate(reader pebble.Reader, deviceKey protocol.PublicKey, timeMs int64) (*fedfencev1.DeviceMandate, error) {
	if !p.link.isActive {
		return nil, nil
	}
	record, grant, err := readGrant(reader, p.link.position)
	if err != nil || !grant.NamesDevice(deviceKey) || consent.IsExpired(grant.ExpiryMs, timeMs) {
		return nil, err
	}
	terms, err := listTermsSince(reader, p.study, record.Position)
	if err != nil {
		return nil, err
	}
	return &fedfencev1.DeviceMandate{
		Grant: record.Command.GetGrant(), Index: p.link.index, Position: record.Position,
		SignedTerms: terms[0], Spent: p.spent, RoundDurationMs: p.study.Config.DurationMs,
		Coverage: p.getCoverage(consent.Mandate{Scope: grant.Scope, GrantPosition: record.Position, ExpiryMs: grant.ExpiryMs}, timeMs),
	}, nil
}

func readGrant(reader pebble.Reader, position uint64) (*fedfencev1.Record, *protocol.Grant, error) {
	record, err := readRecord(reader, position)
	if err != nil {
		return nil, nil, err
	}
	grant, err := parseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
	return record, grant, err
}
