package ledger

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// AuditNotice is part of every audit.
const AuditNotice = "Revocation stops future contributions. It does not erase past versions: " +
	"a model that was published before you revoked still includes your updates, " +
	"and later versions are trained from it. You keep the compensation that you earned."

const (
	defaultAuditPageSize = 1000
	maxAuditPageSize     = 10_000
)

// GetAudit returns the patient's mandates and revocations, and one page of
// contributions, all from one state. A mandate is shown as expired by nowMs or
// by ledger time, whichever is later. Later pages omit versions that were
// published after the first. It returns ErrNotFound for an unknown patient.
func (l *Ledger) GetAudit(ctx context.Context, patient protocol.PatientID, nowMs int64, pageSize uint32, pageToken []byte) (*fedfencev1.GetAuditResponse, error) {
	if pageSize == 0 {
		pageSize = defaultAuditPageSize
	}
	return readStore(l, func(s *store) (response *fedfencev1.GetAuditResponse, err error) {
		snapshot := s.db.NewSnapshot()
		defer func() { err = errors.Join(err, snapshot.Close()) }()
		a := &audit{reader: snapshot, response: &fedfencev1.GetAuditResponse{Notice: AuditNotice}, studies: make(map[uint32]*studyAudit)}
		if err := a.readHistory(ctx, patient, nowMs); err != nil {
			return nil, err
		}
		if err := a.readContributions(ctx, int(min(pageSize, maxAuditPageSize)), pageToken); err != nil {
			return nil, err
		}
		return a.response, nil
	})
}

// audit builds one response from a snapshot.
type audit struct {
	reader   pebble.Reader
	response *fedfencev1.GetAuditResponse
	// studies holds those for which the patient has granted a mandate.
	studies map[uint32]*studyAudit
}

func (a *audit) readHistory(ctx context.Context, patient protocol.PatientID, nowMs int64) error {
	var state State
	if err := readRow(a.reader, progressTable.newKey(), func(value []byte) error { return parseProgress(value, &state) }); err != nil {
		return fmt.Errorf("read audit: %w", err)
	}
	a.response.Position = state.Position
	err := scanPrefix(a.reader, patientKeyTable.newKey().addBytes(patient[:]), func(key, []byte) error {
		a.response.KeyGeneration++
		return nil
	})
	if err != nil {
		return err
	}
	if a.response.KeyGeneration == 0 {
		return fmt.Errorf("patient: %w", ErrNotFound)
	}
	return scanHistory(a.reader, historyTable.newKey().addBytes(patient[:]), func(_ protocol.PatientID, position uint64, event consentEvent) error {
		record, err := readRecord(a.reader, position)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if err := a.endMandates(record); err != nil {
			return err
		}
		if event.isGrant {
			return a.addMandate(record, max(nowMs, state.TimeMs))
		}
		a.addRevocation(record, event.study)
		return nil
	})
}

// endMandates marks the mandates that record ended. Each is the last of its study.
func (a *audit) endMandates(record *fedfencev1.Record) error {
	for _, ended := range record.Ended {
		study := a.studies[ended.StudyId]
		if study == nil {
			return newRowError(historyTable, "missing")
		}
		mandate := study.mandates[len(study.mandates)-1]
		mandate.State, mandate.EndPosition = fedfencev1.MandateState_MANDATE_STATE_REVOKED, record.Position
		if record.Granted != nil {
			mandate.State = fedfencev1.MandateState_MANDATE_STATE_SUPERSEDED
		}
	}
	return nil
}

func (a *audit) addMandate(record *fedfencev1.Record, timeMs int64) error {
	grant, err := parseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
	if err != nil {
		return err
	}
	study := a.studies[grant.Study]
	if study == nil {
		study = &studyAudit{reader: a.reader, study: new(fedfencev1.Study)}
		if err := readMessage(a.reader, studyTable.newKey().addUint32(grant.Study), study.study); err != nil {
			return err
		}
		a.studies[grant.Study] = study
	}
	mandate := &fedfencev1.AuditMandate{
		Mandate: record.Granted, StudyName: study.study.Name, Scope: consent.ScopeToProto(grant.Scope), ExpiryMs: grant.ExpiryMs,
		State: fedfencev1.MandateState_MANDATE_STATE_ACTIVE, GrantPosition: record.Position, GrantTimeMs: record.TimeMs,
	}
	if consent.IsExpired(grant.ExpiryMs, timeMs) {
		mandate.State = fedfencev1.MandateState_MANDATE_STATE_EXPIRED
	}
	for _, deviceKey := range grant.DeviceKeys {
		mandate.DeviceKeys = append(mandate.DeviceKeys, deviceKey)
	}
	study.mandates = append(study.mandates, &mandateAudit{AuditMandate: mandate})
	a.response.Mandates = append(a.response.Mandates, mandate)
	return nil
}

func (a *audit) addRevocation(record *fedfencev1.Record, studyID uint32) {
	kind := fedfencev1.RevocationKind_REVOCATION_KIND_PATIENT
	switch record.Command.GetKind().(type) {
	case *fedfencev1.Command_RegistrarRevoke:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_REGISTRAR
	case *fedfencev1.Command_RotateKey:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_KEY_ROTATION
	}
	a.response.Revocations = append(a.response.Revocations, &fedfencev1.AuditRevocation{
		Kind: kind, StudyId: studyID, Position: record.Position, TimeMs: record.TimeMs, Ended: record.Ended,
	})
}
