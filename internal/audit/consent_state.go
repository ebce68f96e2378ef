package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// state is the auditor's own copy of keys, terms, consent, budgets and version chains. With the
// ledger it shares the syntax of commands and the coverage rule, but no state transition.
type state struct {
	// ArchiveEventCount records are LogArchiveEvents, which alone may precede the benchmark mark.
	ArchiveEventCount uint64

	Cluster protocol.ClusterID
	// PreviousClusters are those that the restores so far have replaced.
	PreviousClusters []protocol.ClusterID
	TimeMs           int64
	FormatVersion    uint32
	RestorePosition  uint64
	Credentials      credentialState
	Nodes            nodeState
	Patients         map[protocol.PatientID]*patientState
	// CredentialRevocations also covers certificates that Credentials does not know.
	CredentialRevocations credentialRevocations
	// UnreconciledRegistrars are those for whom grants wait after a restore.
	UnreconciledRegistrars []string
	// Studies is indexed by study ID minus 1.
	Studies []*studyState
	// Revocations holds their write IDs, and those of key authorizations and device writes. A grant cannot recur, because it falsifies its own precondition.
	Revocations map[protocol.Hash]struct{}
	statement   *Statement
	Summary     Summary
}

type patientState struct {
	Key               protocol.PublicKey
	KeyGeneration     uint32
	RevokeAllPosition uint64
	IsClosed          bool
	// KeyPosition is that of the record that registered Key.
	KeyPosition uint64
	// AuthorizedKeys are those of KeyGeneration.
	AuthorizedKeys []authorizedKey
	// RemovedDevices holds fingerprints.
	RemovedDevices map[protocol.ID]bool
	// Studies is in ID order.
	Studies []studyConsent
}

// studyConsent is a patient's last grant or revocation that named one study.
type studyConsent struct {
	Study, MandateIndex  uint32
	Position             uint64
	IsActive, WasGranted bool
	// DeviceFingerprints are those of the last grant.
	DeviceFingerprints []protocol.ID
}

// effect is what a record must state about its command.
type effect struct {
	granted, ended         []mandateKey
	studyID, keyGeneration uint32
}

type mandateKey struct{ study, index uint32 }

func (k mandateKey) String() string { return fmt.Sprintf("mandate %d of study %d", k.index, k.study) }

func newState(cluster protocol.ClusterID, statement *Statement) *state {
	return &state{
		Cluster: cluster, statement: statement, Credentials: make(credentialState),
		Patients: make(map[protocol.PatientID]*patientState), Revocations: make(map[protocol.Hash]struct{}),
	}
}

// applyEntry makes every check except that of the signature. After an error the state must be discarded.
func (s *state) applyEntry(entry Entry) (err error) {
	record := entry.Record
	if record.GetTimeMs() < s.TimeMs {
		return fmt.Errorf("time_ms is %d, before that of the previous record, %d", record.GetTimeMs(), s.TimeMs)
	}
	if record.GetFormatVersion() < s.FormatVersion {
		return fmt.Errorf("format_version is %d, below that of the previous record, %d", record.GetFormatVersion(), s.FormatVersion)
	}
	s.TimeMs, s.FormatVersion = record.GetTimeMs(), record.GetFormatVersion()
	if s.statement != nil {
		s.statement.advanceReplay(s.TimeMs)
	}
	if err := cmp.Or(s.admitCredential(record.GetCommand()), s.checkNamedCluster(entry), s.checkValidity(entry)); err != nil {
		return err
	}
	var expected effect
	switch kind := record.GetCommand().GetKind().(type) {
	case *fedfencev1.Command_Enroll:
		if s.Patients[entry.Patient] != nil {
			return errors.New("patient is already enrolled")
		}
		s.Patients[entry.Patient], expected.keyGeneration = &patientState{Key: kind.Enroll.GetPublicKey(), KeyGeneration: 1, KeyPosition: record.GetPosition()}, 1
	case *fedfencev1.Command_Grant, *fedfencev1.Command_Revocation, *fedfencev1.Command_KeyAuthorization,
		*fedfencev1.Command_DeviceLink, *fedfencev1.Command_DeviceRemoval, *fedfencev1.Command_RegistrarRevoke, *fedfencev1.Command_RotateKey:
		expected, err = s.changeConsent(entry)
	case *fedfencev1.Command_Restore:
		err = s.applyRestore(kind.Restore, record.GetPosition())
	case *fedfencev1.Command_ReconcileAccounts:
		s.reconcileAccounts(record.GetCommand().GetActor())
	case *fedfencev1.Command_AddArchiveKey, *fedfencev1.Command_AcceptHistoryLoss, *fedfencev1.Command_CancelInvitations: // They affect no rule.
	case *fedfencev1.Command_LogArchiveEvent:
		s.ArchiveEventCount++
	case *fedfencev1.Command_RotateSecret:
		err = s.Nodes.rotateSecret(kind.RotateSecret)
	case *fedfencev1.Command_CreateStudy:
		expected.studyID, err = s.createStudy(record.GetCommand().GetActor(), kind.CreateStudy, record.GetPosition())
	case *fedfencev1.Command_RegisterCredential:
		s.Credentials.registerCredential(kind.RegisterCredential)
	case *fedfencev1.Command_RevokeCredential:
		s.Credentials.revokeCredentials(kind.RevokeCredential)
		s.CredentialRevocations.addRevocation(kind.RevokeCredential)
	case *fedfencev1.Command_MarkBenchmarkCluster:
		s.Summary.IsBenchmarkCluster, err = true, compareField("position of the benchmark mark", record.GetPosition(), s.ArchiveEventCount+1)
	default:
		err = cmp.Or(s.Nodes.checkCoordinator(record.GetCommand()), s.changeStudy(record))
	}
	if err != nil {
		return err
	}
	return compareEffects(record, expected)
}

func compareEffects(record *fedfencev1.Record, expected effect) error {
	actual := effect{studyID: record.GetStudyId(), keyGeneration: record.GetKeyGeneration()}
	if granted := record.GetGranted(); granted != nil {
		actual.granted = []mandateKey{{granted.GetStudyId(), granted.GetIndex()}}
	}
	for _, ended := range record.GetEnded() {
		actual.ended = append(actual.ended, mandateKey{ended.GetStudyId(), ended.GetIndex()})
	}
	switch {
	case !slices.Equal(actual.granted, expected.granted):
		return fmt.Errorf("record grants %v, expected %v", actual.granted, expected.granted)
	case !slices.Equal(actual.ended, expected.ended):
		return fmt.Errorf("record ends %v, expected %v", actual.ended, expected.ended)
	// A record with retired mandates names their study. They are a hint for aggregators, and the replay checks each manifest without them.
	case actual.studyID != expected.studyID && (expected.studyID != 0 || len(record.GetRetired()) == 0):
		return fmt.Errorf("record has study_id %d, expected %d", actual.studyID, expected.studyID)
	case actual.keyGeneration != expected.keyGeneration:
		return fmt.Errorf("record has key_generation %d, expected %d", actual.keyGeneration, expected.keyGeneration)
	}
	return nil
}

func (s *state) changeConsent(entry Entry) (expected effect, err error) {
	patient, position := s.Patients[entry.Patient], entry.Record.GetPosition()
	switch {
	case patient == nil:
		return expected, errors.New("patient is not enrolled")
	case entry.Payload != nil && entry.Payload.GetHeader().KeyGeneration != patient.KeyGeneration:
		return expected, fmt.Errorf("payload names key generation %d, expected %d", entry.Payload.GetHeader().KeyGeneration, patient.KeyGeneration)
	case uint64(entry.StudyID) > uint64(len(s.Studies)):
		return expected, fmt.Errorf("study %d does not exist", entry.StudyID)
	}
	if err := s.checkSigner(patient, entry); err != nil {
		return expected, err
	}
	switch payload := entry.Payload.(type) {
	case *protocol.KeyAuthorization:
		patient.AuthorizedKeys = append(patient.AuthorizedKeys, authorizedKey{payload.Key.Fingerprint(), position})
		return expected, s.recordWriteID(entry)
	case *protocol.Grant:
		return s.applyGrant(patient, payload, position)
	case *protocol.DeviceLink:
		return expected, cmp.Or(patient.checkDevicesNotRemoved(payload.Key), s.recordWriteID(entry))
	case *protocol.DeviceRemoval:
		return effect{ended: s.removeDevice(patient, payload.Key.Fingerprint(), position)}, s.recordWriteID(entry)
	case *protocol.Revocation, *protocol.NamedRevocation:
		if err := cmp.Or(s.checkRevocation(entry), s.recordWriteID(entry)); err != nil {
			return expected, err
		}
	}
	if rotation := entry.Record.GetCommand().GetRotateKey(); rotation != nil {
		if requested := rotation.GetKeyGeneration(); requested != 0 && requested != patient.KeyGeneration+1 {
			return expected, fmt.Errorf("rotation is to key generation %d, expected %d", requested, patient.KeyGeneration+1)
		}
		patient.Key, patient.KeyGeneration = rotation.GetPublicKey(), patient.KeyGeneration+1
		expected.keyGeneration, patient.AuthorizedKeys, patient.KeyPosition = patient.KeyGeneration, nil, position
	}
	patient.IsClosed = patient.IsClosed || entry.Record.GetCommand().GetRegistrarRevoke().GetClosesAccount()
	expected.ended = s.endMandates(patient, entry.StudyID, position)
	return expected, nil
}

func (s *state) applyGrant(patient *patientState, grant *protocol.Grant, position uint64) (expected effect, err error) {
	if len(s.UnreconciledRegistrars) > 0 && patient.RevokeAllPosition >= s.RestorePosition {
		return expected, fmt.Errorf("grant precedes the reconciliation by the registrars %q", s.UnreconciledRegistrars)
	}
	if patient.IsClosed {
		return expected, errors.New("grant follows the closure of the patient's account")
	}
	study, last := s.Studies[grant.Study-1], patient.getConsent(grant.Study)
	previousPosition := max(last.Position, patient.RevokeAllPosition)
	isFirstAfterRestore := grant.PreviousPosition == 0 && previousPosition == s.RestorePosition
	if grant.PreviousPosition != previousPosition && !isFirstAfterRestore {
		return expected, fmt.Errorf("grant names previous position %d, expected %d", grant.PreviousPosition, previousPosition)
	}
	if study.State == fedfencev1.StudyState_STUDY_STATE_CLOSED {
		return expected, fmt.Errorf("study %d is closed", grant.Study)
	}
	if err := cmp.Or(study.checkGrant(grant), patient.checkDevicesNotRemoved(grant.DeviceKeys...)); err != nil {
		return expected, fmt.Errorf("study %d: %w", grant.Study, err)
	}
	expected.ended = s.endMandates(patient, grant.Study, position)
	mandate := mandateState{Patient: grant.Patient, GrantPosition: position, FirstIndex: uint32(len(study.Mandates))}
	if last.WasGranted {
		mandate.FirstIndex = study.Mandates[last.MandateIndex].FirstIndex
	}
	last.MandateIndex, last.IsActive, last.WasGranted = uint32(len(study.Mandates)), true, true
	last.DeviceFingerprints = listFingerprints(grant.DeviceKeys)
	study.Mandates = append(study.Mandates, mandate)
	study.Active.GrantMandate(last.MandateIndex, consent.Mandate{Scope: grant.Scope, GrantPosition: position, ExpiryMs: grant.ExpiryMs})
	expected.granted = []mandateKey{{grant.Study, last.MandateIndex}}
	return expected, nil
}

// getConsent adds an element if the patient has none for study.
func (p *patientState) getConsent(study uint32) *studyConsent {
	i, found := slices.BinarySearchFunc(p.Studies, study, func(c studyConsent, study uint32) int { return cmp.Compare(c.Study, study) })
	if !found {
		p.Studies = slices.Insert(p.Studies, i, studyConsent{Study: study})
	}
	return &p.Studies[i]
}

// endMandates ends the patient's active mandates for studyID, or for protocol.AllStudies.
func (s *state) endMandates(patient *patientState, studyID uint32, position uint64) (ended []mandateKey) {
	if studyID == protocol.AllStudies {
		patient.RevokeAllPosition = position
	} else {
		patient.getConsent(studyID).Position = position
	}
	for i, last := range patient.Studies {
		if last.IsActive && (studyID == last.Study || studyID == protocol.AllStudies) {
			study := s.Studies[last.Study-1]
			study.Active.EndMandate(last.MandateIndex)
			study.Mandates[last.MandateIndex].EndPosition, patient.Studies[i].IsActive = position, false
			ended = append(ended, mandateKey{last.Study, last.MandateIndex})
		}
	}
	return ended
}

// checkLastVersions compares a receipt with the state after its record.
func (s *state) checkLastVersions(receipt *Receipt) error {
	if !receipt.IsRevocation() || receipt.LacksPatient() {
		return nil
	}
	claimed, expected := make(map[uint32]uint64), make(map[uint32]uint64)
	for _, last := range receipt.LastVersions {
		claimed[last.GetStudyId()] = last.GetVersion()
	}
	for _, study := range s.Studies {
		if !receipt.affectsStudy(study.ID) {
			continue
		}
		for _, mandate := range study.Mandates {
			if mandate.Patient == receipt.Patient {
				expected[study.ID] = max(expected[study.ID], mandate.LastVersion)
			}
		}
	}
	if !maps.Equal(claimed, expected) {
		return fmt.Errorf("receipt names the last versions %v by study ID, but the manifests give %v", claimed, expected)
	}
	return nil
}
