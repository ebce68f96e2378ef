package reader

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// AuditNotice is part of every audit.
const AuditNotice = "Revocation stops future contributions. It does not erase past versions: " +
	"a model that was published before you revoked still includes your updates, " +
	"and later versions are trained from it. You keep the compensation that you earned."

// RestoreNotice is part of the audit of each patient whom a restore affected.
const RestoreNotice = "This ledger was restored from a backup, and what happened after the backup is not in this audit. " +
	"A revocation may have been lost, so every mandate was suspended. Nothing trains on your data until you grant again. " +
	"Your spent privacy budget may include rounds that could have run after the backup."

const (
	// DefaultFirstPageSize keeps the cost of the usual request, for the totals and the
	// latest contributions, independent of the ledger's age.
	DefaultFirstPageSize = 20
	defaultAuditPageSize = 1000
	MaxAuditPageSize     = 10_000
)

// GetAudit returns one page of the patient's audit, or ErrNotFound.
//
// The patient's grants and revocations are divided into windows, oldest first.
// The first page of a window lists them, and its pages list the contributions
// of those mandates, newest first. All pages describe the state at the position
// of the first. A mandate is shown as expired by nowMs or by ledger time,
// whichever is later.
func (r *Reader) GetAudit(ctx context.Context, patient protocol.PatientID, nowMs int64, pageSize uint32, encodedToken []byte) (*fedfencev1.GetAuditResponse, error) {
	if len(encodedToken) == 0 {
		pageSize = cmp.Or(pageSize, DefaultFirstPageSize)
	}
	return r.readAuditPage(ctx, patient, nowMs, int(min(cmp.Or(pageSize, defaultAuditPageSize), MaxAuditPageSize)), encodedToken)
}

// GetConsentHistory is GetAudit without the contributions and their totals. It reads no manifest.
// Clients need it for their writes, so it also succeeds without a segment whose repair has failed.
func (r *Reader) GetConsentHistory(ctx context.Context, patient protocol.PatientID, nowMs int64, encodedToken []byte) (*fedfencev1.GetAuditResponse, error) {
	return r.readAuditPage(ctx, patient, nowMs, 0, encodedToken)
}

func (r *Reader) readAuditPage(ctx context.Context, patient protocol.PatientID, nowMs int64, contributionLimit int, encodedToken []byte) (*fedfencev1.GetAuditResponse, error) {
	return readSnapshot(r, &patient, func(s *Snapshot) (*fedfencev1.GetAuditResponse, error) {
		token, err := parsePageToken(encodedToken, s.Position)
		if err != nil {
			return nil, err
		}
		if s.Patient.KeyGeneration == 0 {
			return nil, fmt.Errorf("patient: %w", schema.ErrNotFound)
		}
		cluster := s.GetClusterInfo(nowMs)
		a := newAudit(s, patient, token.position, cluster.TimeMs)
		a.allowsUnavailableRecords = contributionLimit == 0
		a.response.Cluster, a.response.ClosureTimeMs, a.response.KeyGeneration = cluster, s.Patient.ClosureTimeMs, s.Patient.KeyGeneration
		if err := errors.Join(token.state.restoreState(a), a.addRestoreNotice(), a.rewindAccount(ctx)); err != nil {
			return nil, err
		}
		if len(encodedToken) == 0 {
			if err := a.addKeys(); err != nil {
				return nil, err
			}
		}
		if err := a.readEvents(ctx, token.windowStart, r.Limits.AuditWindowSize); err != nil {
			return nil, err
		}
		if len(encodedToken) == 0 {
			if err := a.addDevices(); err != nil {
				return nil, err
			}
		}
		if len(encodedToken) == 0 && a.nextWindowStart != 0 && cluster.ClusterVersion > 1 {
			token.state = newFirstPageState(s.Patient, a.timeMs)
		}
		if len(token.cursors) == 0 {
			if err := a.addStudies(s.Patient.Participations); err != nil {
				return nil, err
			}
		}
		if contributionLimit == 0 {
			a.skipContributions(token)
			return a.response, nil
		}
		if err := a.readTotals(ctx); err != nil {
			return nil, err
		}
		return a.response, a.readContributions(ctx, contributionLimit, token)
	})
}

// audit reads one window of a patient's history, as it was at response.Position.
type audit struct {
	reader   *Snapshot
	patient  protocol.PatientID
	timeMs   int64
	response *fedfencev1.GetAuditResponse
	// studies holds those for which the window has a grant.
	studies map[uint32]*studyAudit
	// unended holds the window's mandates that no event has ended so far, by study.
	unended map[uint32]*fedfencev1.AuditMandate
	// nextWindowStart is 0 in the last window.
	nextWindowStart          uint64
	allowsUnavailableRecords bool
}

func newAudit(reader *Snapshot, patient protocol.PatientID, position uint64, timeMs int64) *audit {
	return &audit{
		reader: reader, patient: patient, timeMs: timeMs,
		response: &fedfencev1.GetAuditResponse{Position: position, Notice: AuditNotice},
		studies:  make(map[uint32]*studyAudit), unended: make(map[uint32]*fedfencev1.AuditMandate),
	}
}

// readWindow is readEvents with each mandate's totals.
func (a *audit) readWindow(ctx context.Context, startPosition uint64, size int) error {
	if err := a.readEvents(ctx, startPosition, size); err != nil {
		return err
	}
	return a.readTotals(ctx)
}

// readEvents lists the first size events from startPosition.
// It reads later events only to find the ends of those mandates.
func (a *audit) readEvents(ctx context.Context, startPosition uint64, size int) error {
	var listedPosition uint64
	return a.scanEvents(startPosition, a.response.Position+1, func(position uint64, event schema.ConsentEvent) error {
		if err := errors.Join(a.endMandates(position, event), ctx.Err()); err != nil {
			return err
		}
		// The events of one device removal share a position, and so a window.
		if len(a.response.Mandates)+len(a.response.Revocations) < size || position == listedPosition {
			listedPosition = position
			return a.addEvent(position, event)
		}
		a.nextWindowStart = cmp.Or(a.nextWindowStart, position)
		if len(a.unended) == 0 {
			return schema.ErrStopScan
		}
		return nil
	})
}

// skipContributions ends the window. A token with cursors is that of a page that has listed the window's events.
func (a *audit) skipContributions(token pageToken) {
	if len(token.cursors) > 0 {
		a.response.Mandates, a.response.Revocations = nil, nil
	}
	a.endWindow(token)
}

func (a *audit) endWindow(token pageToken) {
	if a.nextWindowStart != 0 {
		token.windowStart, token.cursors = a.nextWindowStart, nil
		a.response.NextPageToken = token.encodeToken()
	}
}

func (a *audit) readTotals(ctx context.Context) error {
	for _, study := range a.studies {
		for _, mandate := range study.mandates {
			if err := errors.Join(mandate.readTotals(a.reader, study.study.HeadVersion), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanEvents visits the patient's events from startPosition up to, but excluding, endPosition, until visit returns schema.ErrStopScan.
func (a *audit) scanEvents(startPosition, endPosition uint64, visit func(position uint64, event schema.ConsentEvent) error) (err error) {
	if !a.reader.Patient.HasAllEvents {
		return schema.ScanRows(a.reader, schema.GetHistoryKey(a.patient, startPosition), schema.GetHistoryKey(a.patient, endPosition), func(k schema.Key, value []byte) error {
			event, err := schema.ParseConsentEvent(value)
			if err != nil {
				return err
			}
			return visit(binary.BigEndian.Uint64(k[1+schema.PatientIDSize:]), event)
		})
	}
	for _, event := range a.reader.Patient.Events {
		if err == nil && event.Position >= startPosition && event.Position < endPosition {
			err = visit(event.Position, event.ConsentEvent)
		}
	}
	if errors.Is(err, schema.ErrStopScan) {
		return nil
	}
	return err
}

// addRestoreNotice extends the notice if the patient was enrolled at the last restore.
func (a *audit) addRestoreNotice() error {
	if a.reader.RestorePosition == 0 {
		return nil
	}
	return a.scanEvents(a.reader.RestorePosition, a.reader.RestorePosition+1, func(uint64, schema.ConsentEvent) error {
		a.response.Notice += " " + RestoreNotice
		return nil
	})
}

// readRecord returns an empty command for an unavailable record, unless it is that of the last restore or of a key rotation.
func (a *audit) readRecord(position uint64) (*fedfencev1.Record, error) {
	record, err := schema.ReadRecord(a.reader, position)
	if missing, isMissing := errors.AsType[*segment.MissingError](err); !isMissing || !missing.IsUnavailable || !a.allowsUnavailableRecords {
		return record, err
	}
	switch record, err = a.reader.ReadResult(position); {
	case err != nil:
	case position == a.reader.RestorePosition:
		record.Command.Kind = &fedfencev1.Command_Restore{Restore: new(fedfencev1.Restore)}
	case record.KeyGeneration != 0:
		rotation := new(fedfencev1.RotateKey)
		record.Command.Kind = &fedfencev1.Command_RotateKey{RotateKey: rotation}
		rotation.PublicKey, err = schema.ReadPatientKey(a.reader, a.patient, record.KeyGeneration)
	}
	return record, err
}

func (a *audit) endMandates(position uint64, event schema.ConsentEvent) error {
	state := fedfencev1.MandateState_MANDATE_STATE_REVOKED
	if event.IsGrant {
		state = fedfencev1.MandateState_MANDATE_STATE_SUPERSEDED
	} else if event.Study == protocol.AllStudies && len(a.unended) > 0 && position <= a.reader.RestorePosition {
		record, err := a.readRecord(position)
		if err != nil {
			return err
		}
		if record.Command.GetRestore() != nil {
			state = fedfencev1.MandateState_MANDATE_STATE_SUSPENDED
		}
	}
	for study, mandate := range a.unended {
		if event.Study == study || event.Study == protocol.AllStudies {
			mandate.State, mandate.EndPosition = state, position
			delete(a.unended, study)
		}
	}
	return nil
}

func (a *audit) addEvent(position uint64, event schema.ConsentEvent) error {
	record, err := a.readRecord(position)
	if err != nil {
		return err
	}
	if event.IsGrant {
		return a.addMandate(record, event.Study)
	}
	return a.addRevocation(record, event.Study)
}

func (a *audit) addMandate(record *fedfencev1.Record, studyID uint32) (err error) {
	study := a.studies[studyID]
	if study == nil {
		study = &studyAudit{reader: a.reader, study: a.reader.GetStudy(studyID), firstGrantPosition: record.Position}
		a.studies[studyID] = study
	}
	if record.Command.GetKind() == nil {
		return nil // The mandate has ended: the grant of any other stays in the database.
	}
	grant, err := schema.ParseRecordedPayload[*protocol.Grant](record.Command.GetGrant())
	if err != nil {
		return err
	}
	mandate := &fedfencev1.AuditMandate{
		Mandate: record.Granted, StudyName: study.study.Name, Scope: consent.ConvertScopeToProto(grant.Scope), ExpiryMs: grant.ExpiryMs,
		State: fedfencev1.MandateState_MANDATE_STATE_ACTIVE, GrantPosition: record.Position, GrantTimeMs: record.TimeMs,
	}
	if grant.HasTermsHash() {
		mandate.TermsHash = grant.TermsHash[:]
	}
	if consent.IsExpired(grant.ExpiryMs, a.timeMs) {
		mandate.State = fedfencev1.MandateState_MANDATE_STATE_EXPIRED
	}
	for _, deviceKey := range grant.DeviceKeys {
		mandate.DeviceKeys = append(mandate.DeviceKeys, deviceKey)
	}
	study.mandates = append(study.mandates, &mandateAudit{AuditMandate: mandate})
	a.response.Mandates = append(a.response.Mandates, mandate)
	a.unended[grant.Study] = mandate
	return nil
}

func (a *audit) addRevocation(record *fedfencev1.Record, studyID uint32) (err error) {
	kind := fedfencev1.RevocationKind_REVOCATION_KIND_PATIENT
	var nonce []byte
	switch record.Command.GetKind().(type) {
	case nil:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_RECORD_UNAVAILABLE
	case *fedfencev1.Command_RegistrarRevoke:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_REGISTRAR
		if closesAccount(record) {
			kind = fedfencev1.RevocationKind_REVOCATION_KIND_ACCOUNT_CLOSURE
		}
	case *fedfencev1.Command_RotateKey:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_KEY_ROTATION
		if protocol.PublicKey(record.Command.GetRotateKey().PublicKey).IsDisabled() {
			kind = fedfencev1.RevocationKind_REVOCATION_KIND_KEY_DISABLED
		}
	case *fedfencev1.Command_Revocation, *fedfencev1.Command_DeviceRemoval:
		payload, err := schema.ParseRecordedPayload[protocol.Payload](cmp.Or(record.Command.GetRevocation(), record.Command.GetDeviceRemoval()))
		if err != nil {
			return err
		}
		nonce = new(payload.GetHeader().Nonce)[:]
		if revocation, ok := payload.(*protocol.Revocation); ok && revocation.IsByDevice() {
			kind = fedfencev1.RevocationKind_REVOCATION_KIND_DEVICE
		} else if record.Command.GetDeviceRemoval() != nil {
			kind = fedfencev1.RevocationKind_REVOCATION_KIND_DEVICE_REMOVAL
		}
	case *fedfencev1.Command_Restore:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_RESTORE
		record.Ended, err = a.listSuspendedMandates(record.Position)
	}
	if studyID != protocol.AllStudies { // A device removal has one event for each study.
		record.Ended = slices.DeleteFunc(record.Ended, func(ended *fedfencev1.MandateRef) bool { return ended.StudyId != studyID })
	}
	a.response.Revocations = append(a.response.Revocations, &fedfencev1.AuditRevocation{
		Kind: kind, StudyId: studyID, Position: record.Position, TimeMs: record.TimeMs, Ended: record.Ended, Nonce: nonce,
		LacksCharges: record.Command.GetRestore() != nil && len(record.Command.GetRestore().Registrars) == 0,
	})
	return err
}

// listSuspendedMandates returns the mandates that were active before the restore
// at position, whose record does not list them.
func (a *audit) listSuspendedMandates(position uint64) ([]*fedfencev1.MandateRef, error) {
	var active []*fedfencev1.MandateRef
	err := a.scanEvents(0, position, func(_ uint64, event schema.ConsentEvent) error {
		active = slices.DeleteFunc(active, func(m *fedfencev1.MandateRef) bool {
			return event.Study == m.StudyId || event.Study == protocol.AllStudies
		})
		if event.IsGrant {
			active = append(active, &fedfencev1.MandateRef{StudyId: event.Study, Index: event.Index})
		}
		return nil
	})
	slices.SortFunc(active, func(x, y *fedfencev1.MandateRef) int { return cmp.Compare(x.StudyId, y.StudyId) })
	return active, err
}
