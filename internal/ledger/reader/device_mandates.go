package reader

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ListDeviceMandates returns the patient's active mandates that name deviceKey,
// all from one state. An unknown patient has none. SpentSinceRestore is set only if countedClusterID is not empty.
func (r *Reader) ListDeviceMandates(
	ctx context.Context, patient protocol.PatientID, deviceKey protocol.PublicKey, nowMs int64, countedClusterID []byte,
) (*fedfencev1.ListDeviceMandatesResponse, error) {
	return readSnapshot(r, &patient, func(s *Snapshot) (response *fedfencev1.ListDeviceMandatesResponse, err error) {
		response = &fedfencev1.ListDeviceMandatesResponse{Cluster: s.GetClusterInfo(nowMs)}
		var spentByStudy map[uint32]uint64
		for _, p := range s.Patient.Participations {
			mandate, err := p.readDeviceMandate(s, deviceKey, response.Cluster.TimeMs)
			if err != nil {
				return nil, err
			}
			if mandate == nil {
				continue
			}
			if spentByStudy == nil && len(countedClusterID) > 0 && s.RestorePosition > 0 && p.Spent > 0 {
				if spentByStudy, err = sumChargesSinceRestore(ctx, s, patient, countedClusterID, r.Limits.AuditWindowSize); err != nil {
					return nil, err
				}
			}
			mandate.SpentSinceRestore = spentByStudy[p.Study.Id]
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

// sumChargesSinceRestore returns the values of DeviceMandate.spent_since_restore by study ID.
// A restore ends every mandate, so exactly the later grants have later charges.
func sumChargesSinceRestore(ctx context.Context, s *Snapshot, patient protocol.PatientID, countedClusterID []byte, windowSize int) (map[uint32]uint64, error) {
	restorePosition, err := newAudit(s, patient, s.Position, 0).findRestorePosition(ctx, countedClusterID)
	if err != nil {
		return nil, err
	}
	spentByStudy := make(map[uint32]uint64)
	for windowStart := restorePosition + 1; windowStart != 0; {
		a := newAudit(s, patient, s.Position, 0)
		a.allowsUnavailableRecords, a.listsUnavailableGrants = true, true
		if err := a.readWindow(ctx, windowStart, windowSize); err != nil {
			return nil, err
		}
		for id, study := range a.studies {
			if !consent.GetPrivacy(study.study.Terms).IsPrivate() {
				continue
			}
			err := study.startContributions(ctx, s.Position)
			for err == nil && study.current != nil {
				spentByStudy[id] += study.current.Charge
				err = errors.Join(study.advanceContribution(), ctx.Err())
			}
			if err != nil {
				return nil, err
			}
		}
		windowStart = a.nextWindowStart
	}
	return spentByStudy, nil
}

// findRestorePosition returns the position of the restore in the patient's history that replaced clusterID, or else of the last restore.
// If that restore can be an unavailable record, it returns the earliest such position, so that no charge is omitted.
func (a *audit) findRestorePosition(ctx context.Context, clusterID []byte) (uint64, error) {
	lastPosition := a.reader.RestorePosition
	restorePosition := lastPosition
	a.allowsUnavailableRecords = true
	err := a.scanEvents(0, lastPosition+1, func(position uint64, event schema.ConsentEvent) error {
		if event.Study != protocol.AllStudies || position == restorePosition {
			return nil
		}
		record, err := a.readRecord(position)
		switch {
		case err != nil:
			return err
		case bytes.Equal(record.Command.GetRestore().GetPreviousClusterId(), clusterID):
			restorePosition = position
			return schema.ErrStopScan
		case record.Command.Kind == nil && len(record.Ended) == 0: // The record of a restore lists no mandate.
			restorePosition = min(restorePosition, position)
		}
		return ctx.Err()
	})
	return restorePosition, err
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
