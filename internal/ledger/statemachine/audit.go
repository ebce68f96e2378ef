package statemachine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// AuditNotice is part of every audit.
const AuditNotice = "Revocation stops future contributions. It does not erase past versions: " +
	"a model that was published before you revoked still includes your updates, " +
	"and later versions are trained from it. You keep the compensation that you earned."

const (
	// defaultFirstPageSize keeps the cost of the usual request, for the totals and the
	// latest contributions, independent of the ledger's age.
	defaultFirstPageSize = 20
	defaultAuditPageSize = 1000
	maxAuditPageSize     = 10_000
	// auditWindowSize bounds the grants and revocations that one page reads.
	auditWindowSize = 1000
)

// GetAudit returns one page of the patient's audit, or ErrNotFound.
//
// The patient's grants and revocations are divided into windows, oldest first.
// The first page of a window lists them, and its pages list the contributions
// of those mandates, newest first. All pages describe the state at the position
// of the first. A mandate is shown as expired by nowMs or by ledger time,
// whichever is later.
func (l *Ledger) GetAudit(ctx context.Context, patient protocol.PatientID, nowMs int64, pageSize uint32, pageToken []byte) (*fedfencev1.GetAuditResponse, error) {
	if len(pageToken) == 0 {
		pageSize = cmp.Or(pageSize, defaultFirstPageSize)
	}
	limits := auditLimits{windowSize: auditWindowSize, pageSize: int(min(cmp.Or(pageSize, defaultAuditPageSize), maxAuditPageSize))}
	return l.readAuditPage(ctx, patient, nowMs, limits, pageToken)
}

type auditLimits struct{ windowSize, pageSize int }

func (l *Ledger) readAuditPage(ctx context.Context, patient protocol.PatientID, nowMs int64, limits auditLimits, encodedToken []byte) (*fedfencev1.GetAuditResponse, error) {
	summary, err := l.summarizePatient(ctx, patient, nowMs)
	if err != nil {
		return nil, err
	}
	token, err := parsePageToken(encodedToken, summary.Position)
	if err != nil {
		return nil, err
	}
	return readSnapshot(l, func(reader snapshot) (*fedfencev1.GetAuditResponse, error) {
		if err := token.state.restoreSummary(reader, &summary, token.position); err != nil {
			return nil, err
		}
		a := newAudit(reader, patient, token.position, summary.TimeMs)
		a.response.Cluster, a.response.ClosureTimeMs = summary.GetClusterInfo(nowMs), summary.closureTimeMs
		if err := errors.Join(a.readKeyGeneration(), a.addRestoreNotice()); err != nil {
			return nil, err
		}
		if len(encodedToken) == 0 {
			if err := a.addKeys(); err != nil {
				return nil, err
			}
		}
		if err := a.readWindow(ctx, token.windowStart, limits.windowSize); err != nil {
			return nil, err
		}
		if len(encodedToken) == 0 && a.nextWindowStart != 0 && summary.ClusterVersion >= signedTermsVersion {
			token.state = newFirstPageState(summary)
		}
		if len(token.cursors) == 0 {
			if err := a.addStudies(summary.participations); err != nil {
				return nil, err
			}
		}
		return a.response, a.readContributions(ctx, limits.pageSize, token)
	})
}

func readSnapshot[T any](l *Ledger, read func(snapshot) (T, error)) (T, error) {
	return readStore(l, func(s *store) (T, error) {
		reader := snapshot{s.db.NewSnapshot(), s.segments, &s.summaries, &s.manifests}
		value, err := read(reader)
		return value, errors.Join(err, reader.Close())
	})
}

// audit reads one window of a patient's history, as it was at response.Position.
type audit struct {
	reader   snapshot
	patient  protocol.PatientID
	timeMs   int64
	response *fedfencev1.GetAuditResponse
	// studies holds those for which the window has a grant.
	studies map[uint32]*studyAudit
	// unended holds the window's mandates that no event has ended so far, by study.
	unended map[uint32]*fedfencev1.AuditMandate
	// nextWindowStart is 0 in the last window.
	nextWindowStart uint64
}

func newAudit(reader snapshot, patient protocol.PatientID, position uint64, timeMs int64) *audit {
	return &audit{
		reader: reader, patient: patient, timeMs: timeMs,
		response: &fedfencev1.GetAuditResponse{Position: position, Notice: AuditNotice},
		studies:  make(map[uint32]*studyAudit), unended: make(map[uint32]*fedfencev1.AuditMandate),
	}
}

func getHistoryKey(patient protocol.PatientID, position uint64) key {
	return historyTable.newKey().addBytes(patient[:]).addUint64(position)
}

func (a *audit) readKeyGeneration() error {
	err := scanPrefix(a.reader, patientKeyTable.newKey().addBytes(a.patient[:]), func(key, []byte) error {
		a.response.KeyGeneration++
		return nil
	})
	if err == nil && a.response.KeyGeneration == 0 {
		return fmt.Errorf("patient: %w", ErrNotFound)
	}
	return err
}

// readWindow lists the first size events from startPosition, with each mandate's
// totals. It reads later events only to find the ends of those mandates.
func (a *audit) readWindow(ctx context.Context, startPosition uint64, size int) error {
	start, end := getHistoryKey(a.patient, startPosition), getHistoryKey(a.patient, a.response.Position+1)
	err := scanRows(a.reader, start, end, func(k key, value []byte) error {
		event, err := parseConsentEvent(value)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		position := bigEndian.Uint64(k[len(k)-8:])
		if err := a.endMandates(position, event); err != nil {
			return err
		}
		if len(a.response.Mandates)+len(a.response.Revocations) < size {
			return a.addEvent(position, event)
		}
		a.nextWindowStart = cmp.Or(a.nextWindowStart, position)
		if len(a.unended) == 0 {
			return errStopScan
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, study := range a.studies {
		for _, mandate := range study.mandates {
			if err := errors.Join(mandate.readTotals(a.reader, study.study.HeadVersion), ctx.Err()); err != nil {
				return err
			}
		}
	}
	return nil
}

// addRestoreNotice extends the notice if the patient was enrolled at the last restore.
func (a *audit) addRestoreNotice() error {
	err := readRow(a.reader, restoreTable.newKey(), func(position []byte) error {
		return readRow(a.reader, historyTable.newKey().addBytes(a.patient[:]).addBytes(position), func([]byte) error {
			a.response.Notice += " " + RestoreNotice
			return nil
		})
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (a *audit) endMandates(position uint64, event consentEvent) error {
	state := fedfencev1.MandateState_MANDATE_STATE_REVOKED
	if event.isGrant {
		state = fedfencev1.MandateState_MANDATE_STATE_SUPERSEDED
	} else if event.study == protocol.AllStudies && len(a.unended) > 0 {
		record, err := readRecord(a.reader, position)
		if err != nil {
			return err
		}
		if record.Command.GetRestore() != nil {
			state = fedfencev1.MandateState_MANDATE_STATE_SUSPENDED
		}
	}
	for study, mandate := range a.unended {
		if event.study == study || event.study == protocol.AllStudies {
			mandate.State, mandate.EndPosition = state, position
			delete(a.unended, study)
		}
	}
	return nil
}

func (a *audit) addEvent(position uint64, event consentEvent) error {
	record, err := readRecord(a.reader, position)
	if err != nil {
		return err
	}
	if event.isGrant {
		return a.addMandate(record)
	}
	return a.addRevocation(record, event.study)
}

func (a *audit) addMandate(record *fedfencev1.Record) error {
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
	switch record.Command.GetKind().(type) {
	case *fedfencev1.Command_RegistrarRevoke:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_REGISTRAR
		if record.Command.GetRegistrarRevoke().GetClosesAccount() {
			kind = fedfencev1.RevocationKind_REVOCATION_KIND_ACCOUNT_CLOSURE
		}
	case *fedfencev1.Command_RotateKey:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_KEY_ROTATION
		if protocol.PublicKey(record.Command.GetRotateKey().PublicKey).IsDisabled() {
			kind = fedfencev1.RevocationKind_REVOCATION_KIND_KEY_DISABLED
		}
	case *fedfencev1.Command_Revocation:
		var revocation *protocol.Revocation
		if revocation, err = parseRecordedPayload[*protocol.Revocation](record.Command.GetRevocation()); err == nil && revocation.IsByDevice() {
			kind = fedfencev1.RevocationKind_REVOCATION_KIND_DEVICE
		}
	case *fedfencev1.Command_Restore:
		kind = fedfencev1.RevocationKind_REVOCATION_KIND_RESTORE
		record.Ended, err = a.listSuspendedMandates(record.Position)
	}
	a.response.Revocations = append(a.response.Revocations, &fedfencev1.AuditRevocation{
		Kind: kind, StudyId: studyID, Position: record.Position, TimeMs: record.TimeMs, Ended: record.Ended,
	})
	return err
}

// listSuspendedMandates returns the mandates that were active before the restore
// at position, whose record does not list them.
func (a *audit) listSuspendedMandates(position uint64) ([]*fedfencev1.MandateRef, error) {
	patient := newPatientLinks()
	err := scanHistory(a.reader, historyTable.newKey().addBytes(a.patient[:]), func(_ protocol.PatientID, eventPosition uint64, event consentEvent) error {
		if eventPosition == position {
			return errStopScan
		}
		patient.addEvent(eventPosition, event)
		return nil
	})
	return patient.listActiveMandates(protocol.AllStudies), err
}
