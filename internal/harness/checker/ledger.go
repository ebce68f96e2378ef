package checker

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"math"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// position is a ledger position. 32 bits halve the size of the replayed state.
type position = uint32

const maxPosition = math.MaxUint32

type entryKind uint8

const (
	otherEntry entryKind = iota
	grantEntry
	revocationEntry
	registrarRevocationEntry
	keyRotationEntry
	restoreEntry
)

// entry is what is kept of one record. It has no pointers.
type entry struct {
	// fingerprint identifies a grant or a patient's revocation.
	fingerprint uint64
	// sent is when the write was first sent, by the clock of shard, or 0 if no
	// client recorded that. acknowledged is its first acknowledgement, or 0.
	sent, acknowledged history.Time
	// previous is the patient's preceding consent entry, or 0.
	previous position
	// study is protocol.AllStudies in a revocation of all mandates.
	study        uint32
	mandateIndex uint32
	shard        uint16
	kind         entryKind
}

type patient struct {
	// enrollPosition also serves as a compact identity.
	enrollPosition position
	lastPosition   position
	keyGeneration  uint32
}

// mandate has no pointers.
type mandate struct {
	expiryMs, endTimeMs int64
	grantPosition       position
	// endPosition is where the mandate was revoked or superseded, or 0.
	endPosition position
	// memberIndex is the patient's index in study.members.
	memberIndex uint32
	scopeIndex  uint32
	// signsTerms is set if the grant signs the study's terms at its position, or wider ones.
	signsTerms bool
}

type mandateRef struct{ study, index uint32 }

// ledger is a naive replay of the exported records. It derives the effect of each
// command itself, and compares it with the effect that the record states.
type ledger struct {
	*violationLog
	scopeTable
	// entries is indexed by position. Index 0 is unused.
	entries []entry
	timeMs  int64
	// hasGap is set once a record is out of sequence. Later records are ignored.
	hasGap   bool
	patients map[protocol.PatientID]patient
	// revocationPositions finds a revocation that was applied twice. A grant that
	// is applied twice fails its precondition.
	revocationPositions map[protocol.Hash]position
	// studies holds study n at index n-1.
	studies  []*study
	restores []restore
}

func newLedger(log *violationLog) *ledger {
	return &ledger{
		violationLog: log, scopeTable: scopeTable{indexes: make(map[string]uint32)}, entries: make([]entry, 1),
		patients: make(map[protocol.PatientID]patient), revocationPositions: make(map[protocol.Hash]position),
	}
}

func (l *ledger) getLastPosition() position { return position(len(l.entries) - 1) }

// getStudy returns nil if there is no such study.
func (l *ledger) getStudy(id uint32) *study {
	if id == 0 || int(id) > len(l.studies) {
		return nil
	}
	return l.studies[id-1]
}

// getMandate returns the mandate of a grant entry.
func (l *ledger) getMandate(grant *entry) *mandate {
	return &l.getStudy(grant.study).mandates[grant.mandateIndex]
}

// iterateEntriesBackward yields a patient's consent entries from position last, newest first.
func (l *ledger) iterateEntriesBackward(last position) iter.Seq2[position, *entry] {
	return func(yield func(position, *entry) bool) {
		for at := last; at != 0 && yield(at, &l.entries[at]); at = l.entries[at].previous {
		}
	}
}

func (l *ledger) applyRecord(record *fedfencev1.Record) {
	if l.hasGap {
		return
	}
	if record.GetPosition() != uint64(len(l.entries)) || record.GetPosition() >= maxPosition {
		l.hasGap = true
		l.addViolation(WriteOrder, "exported record has position %d, expected %d", record.GetPosition(), len(l.entries))
		return
	}
	if record.GetTimeMs() < l.timeMs {
		l.addViolation(WriteOrder, "record at position %d has time %d, before its predecessor's time %d", record.GetPosition(), record.GetTimeMs(), l.timeMs)
	}
	l.entries, l.timeMs = append(l.entries, entry{}), record.GetTimeMs()
	switch command := record.GetCommand().GetKind().(type) {
	case *fedfencev1.Command_Enroll:
		l.applyEnrollment(command.Enroll)
	case *fedfencev1.Command_Grant:
		l.applyGrant(record, command.Grant.GetPayload())
	case *fedfencev1.Command_Revocation:
		l.applyRevocation(record, command.Revocation.GetPayload())
	case *fedfencev1.Command_RegistrarRevoke:
		l.applyRegistrarCommand(record, command.RegistrarRevoke.GetPatientId(), registrarRevocationEntry)
	case *fedfencev1.Command_RotateKey:
		l.applyRegistrarCommand(record, command.RotateKey.GetPatientId(), keyRotationEntry)
	case *fedfencev1.Command_Restore:
		l.applyRestore(command.Restore)
	default:
		l.applyStudyRecord(record)
	}
}

func (l *ledger) applyEnrollment(enroll *fedfencev1.Enroll) {
	id, err := protocol.IDFromBytes(enroll.GetPatientId())
	if _, isEnrolled := l.patients[id]; err != nil || isEnrolled {
		l.addViolation(WriteOrder, "enrollment at position %d names a malformed or already enrolled patient", l.getLastPosition())
		return
	}
	l.patients[id] = patient{enrollPosition: l.getLastPosition(), keyGeneration: 1}
}

func (l *ledger) applyGrant(record *fedfencev1.Record, data []byte) {
	at := l.getLastPosition()
	grant, ok := l.parseGrant(data)
	signer, isEnrolled := l.patients[grant.patient]
	s := l.getStudy(grant.study)
	if !ok || !isEnrolled || s == nil || grant.keyGeneration != signer.keyGeneration {
		l.addViolation(WriteOrder, "grant at position %d is malformed, or names an unknown patient, key generation or study", at)
		return
	}
	if grant.writeExpiryMs != 0 && (l.timeMs >= int64(grant.writeExpiryMs) || grant.keyPosition >= uint64(at)) {
		l.addViolation(WriteOrder, "grant at position %d and time %d has write expiry %d and key position %d", at, l.timeMs, grant.writeExpiryMs, grant.keyPosition)
	}
	var latest position
	for candidate, e := range l.iterateEntriesBackward(signer.lastPosition) {
		if e.study == s.id || e.study == protocol.AllStudies {
			latest = candidate
			break
		}
	}
	if latest = l.checkGrantAfterRestore(grant, signer, latest); grant.previousPosition != uint64(latest) {
		l.addViolation(WriteOrder, "grant at position %d names previous position %d, but follows the patient's write at position %d",
			at, grant.previousPosition, latest)
	}
	index := uint32(len(s.mandates))
	if granted := record.GetGranted(); granted.GetStudyId() != s.id || granted.GetIndex() != index {
		l.addViolation(WriteOrder, "grant at position %d has mandate %d of study %d, expected mandate %d of study %d",
			at, granted.GetIndex(), granted.GetStudyId(), index, s.id)
	}
	s.mandates = append(s.mandates, mandate{
		expiryMs: int64(grant.expiryMs), grantPosition: at, scopeIndex: grant.scopeIndex,
		memberIndex: l.registerMember(s, signer, history.GetPatientKey(grant.patient)), signsTerms: s.isSignable(grant.termsHash),
	})
	l.appendConsentEntry(record, grant.patient, signer,
		entry{kind: grantEntry, fingerprint: computeFingerprint(sha256.Sum256(data)), study: s.id, mandateIndex: index})
}

func (l *ledger) applyRevocation(record *fedfencev1.Record, data []byte) {
	at := l.getLastPosition()
	revocation, ok := parseRevocation(data)
	if revocation.studyName != "" {
		revocation.study = record.GetRevokedStudyId()
		named := l.getStudy(revocation.study)
		ok = ok && named != nil && named.name == revocation.studyName
	}
	signer, isEnrolled := l.patients[revocation.patient]
	if !ok || !isEnrolled || revocation.keyGeneration != signer.keyGeneration {
		l.addViolation(WriteOrder, "revocation at position %d is malformed, or names an unknown patient or key generation", at)
		return
	}
	id := sha256.Sum256(data)
	if first, isRepeated := l.revocationPositions[id]; isRepeated {
		l.addViolation(WriteOrder, "revocation at position %d repeats the one at position %d", at, first)
	}
	l.revocationPositions[id] = at
	l.appendConsentEntry(record, revocation.patient, signer,
		entry{kind: revocationEntry, fingerprint: computeFingerprint(id), study: revocation.study})
}

func (l *ledger) applyRegistrarCommand(record *fedfencev1.Record, patientID []byte, kind entryKind) {
	id, err := protocol.IDFromBytes(patientID)
	subject, isEnrolled := l.patients[id]
	if err != nil || !isEnrolled {
		l.addViolation(WriteOrder, "registrar command at position %d names an unknown patient", l.getLastPosition())
		return
	}
	if kind == keyRotationEntry {
		subject.keyGeneration++
	}
	l.appendConsentEntry(record, id, subject, entry{kind: kind, study: protocol.AllStudies})
}

// appendConsentEntry ends the patient's active mandates in next.study, and stores next at the last position.
func (l *ledger) appendConsentEntry(record *fedfencev1.Record, id protocol.PatientID, subject patient, next entry) {
	at := l.getLastPosition()
	var ended []mandateRef
	for _, e := range l.iterateEntriesBackward(subject.lastPosition) {
		if e.kind != grantEntry || (next.study != protocol.AllStudies && next.study != e.study) {
			continue
		}
		if m := l.getMandate(e); m.endPosition == 0 {
			m.endPosition, m.endTimeMs = at, l.timeMs
			ended = append(ended, mandateRef{e.study, e.mandateIndex})
		}
	}
	if !areSameMandates(ended, record.GetEnded()) {
		l.addViolation(WriteOrder, "record at position %d ends mandates %v, expected %v", at, record.GetEnded(), ended)
	}
	next.previous, subject.lastPosition = subject.lastPosition, at
	l.entries[at], l.patients[id] = next, subject
}

func newMandateRef(ref *fedfencev1.MandateRef) mandateRef {
	return mandateRef{ref.GetStudyId(), ref.GetIndex()}
}

func compareMandateRefs(a, b mandateRef) int {
	return cmp.Or(cmp.Compare(a.study, b.study), cmp.Compare(a.index, b.index))
}

// areSameMandates compares two lists without regard to order. It sorts expected.
func areSameMandates(expected []mandateRef, actual []*fedfencev1.MandateRef) bool {
	refs := make([]mandateRef, len(actual))
	for i, ref := range actual {
		refs[i] = newMandateRef(ref)
	}
	slices.SortFunc(refs, compareMandateRefs)
	slices.SortFunc(expected, compareMandateRefs)
	return slices.Equal(refs, expected)
}
