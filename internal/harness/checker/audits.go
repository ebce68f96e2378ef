package checker

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// firstAuditPageSize is the documented number of contributions in a first page of the default size.
const firstAuditPageSize = 20

// auditObservation is what the checks of real-time order need of an audit whose content is right.
type auditObservation struct {
	patient protocol.PatientID
	during  history.Interval
	// position is where the audit is complete, and lastWrite the patient's last consent entry there.
	position, lastWrite position
}

var revocationKinds = map[entryKind]fedfencev1.RevocationKind{
	revocationEntry:          fedfencev1.RevocationKind_REVOCATION_KIND_PATIENT,
	registrarRevocationEntry: fedfencev1.RevocationKind_REVOCATION_KIND_REGISTRAR,
	keyRotationEntry:         fedfencev1.RevocationKind_REVOCATION_KIND_KEY_ROTATION,
	restoreEntry:             fedfencev1.RevocationKind_REVOCATION_KIND_RESTORE,
}

func (c *checker) observeAudit(shard *history.Shard, audit *history.Audit) {
	attempt := audit.GetLastAttempt()
	subject, isEnrolled := c.ledger.patients[audit.Patient]
	if audit.Response == nil {
		if isEnrolled && attempt.Outcome == history.Refused {
			c.addViolation(AuditAccuracy, "%s refused the audit of the patient enrolled at position %d with code %q", attempt.Server, subject.enrollPosition, attempt.Code)
		}
		return
	}
	if !isEnrolled || audit.Response.GetPosition() > uint64(c.ledger.getLastPosition()) {
		c.addViolation(AuditAccuracy, "%s returned an audit at position %d whose patient or position is not in the exported ledger", attempt.Server, audit.Response.GetPosition())
		return
	}
	observation := auditObservation{patient: audit.Patient, during: widenAttempt(shard, attempt), position: position(audit.Response.GetPosition())}
	// Merged pages take several attempts. The first page fixes the position.
	if first, ok := audit.FindAccepted(); ok {
		observation.during.Start = widenAttempt(shard, first).Start
	}
	for observation.lastWrite = subject.lastPosition; observation.lastWrite > observation.position; {
		observation.lastWrite = c.ledger.entries[observation.lastWrite].previous
	}
	if difference := c.findAuditDifference(audit.Response, observation); difference != "" {
		c.addViolation(AuditAccuracy, "audit from %s at position %d, of the patient enrolled at position %d, %s",
			attempt.Server, observation.position, subject.enrollPosition, difference)
		return
	}
	c.audits = append(c.audits, observation)
}

// findAuditDifference describes how an audit differs from the replayed ledger, or returns "".
func (c *checker) findAuditDifference(actual *fedfencev1.GetAuditResponse, observation auditObservation) string {
	var contributions []*fedfencev1.Contribution
	var mandateCount int
	revocations := c.ledger.listRestores(c.ledger.patients[observation.patient], observation.position)
	ended := make(map[position][]mandateRef)
	for at, e := range c.ledger.iterateEntriesBackward(observation.lastWrite) {
		if e.kind != grantEntry {
			revocations = append(revocations, at)
			continue
		}
		mandateCount++
		ref, m := mandateRef{e.study, e.mandateIndex}, c.ledger.getMandate(e)
		ended[m.endPosition] = append(ended[m.endPosition], ref)
		own := c.listContributions(ref, observation.position)
		contributions = append(contributions, own...)
		index := slices.IndexFunc(actual.GetMandates(), func(listed *fedfencev1.AuditMandate) bool { return newMandateRef(listed.GetMandate()) == ref })
		if index < 0 || !c.isSameMandate(actual.GetMandates()[index], m, own, observation) {
			return fmt.Sprintf("omits or misstates the mandate granted at position %d", at)
		}
	}
	for _, at := range revocations {
		e := &c.ledger.entries[at]
		if !slices.ContainsFunc(actual.GetRevocations(), func(listed *fedfencev1.AuditRevocation) bool {
			return listed.GetPosition() == uint64(at) && listed.GetKind() == revocationKinds[e.kind] &&
				listed.GetStudyId() == e.study && areSameMandates(ended[at], listed.GetEnded())
		}) {
			return fmt.Sprintf("omits or misstates the revocation at position %d", at)
		}
	}
	if len(actual.GetMandates()) != mandateCount || len(actual.GetRevocations()) != len(revocations) {
		return fmt.Sprintf("lists %d mandates and %d revocations, expected %d and %d",
			len(actual.GetMandates()), len(actual.GetRevocations()), mandateCount, len(revocations))
	}
	if actual.GetNotice() == "" {
		return "has no notice of what revocation does"
	}
	return cmp.Or(findContributionDifference(actual, contributions), findSpentDifference(actual, contributions))
}

func findSpentDifference(actual *fedfencev1.GetAuditResponse, contributions []*fedfencev1.Contribution) string {
	differences := make(map[uint32]uint64)
	for _, contribution := range contributions {
		differences[contribution.GetMandate().GetStudyId()] += contribution.GetCharge()
	}
	for _, listed := range actual.GetStudies() {
		differences[listed.GetStudyId()] -= listed.GetSpent()
	}
	for studyID, difference := range differences {
		if difference != 0 {
			return fmt.Sprintf("omits or misstates the privacy budget spent in study %d", studyID)
		}
	}
	return ""
}

func findContributionDifference(actual *fedfencev1.GetAuditResponse, expected []*fedfencev1.Contribution) string {
	slices.SortFunc(expected, func(a, b *fedfencev1.Contribution) int {
		return cmp.Compare(b.GetPinnedPosition(), a.GetPinnedPosition())
	})
	listed, minCount := actual.GetContributions(), len(expected)
	if len(actual.GetNextPageToken()) > 0 {
		minCount = min(minCount, firstAuditPageSize)
	}
	if len(listed) > len(expected) || len(listed) < minCount {
		return fmt.Sprintf("lists %d contributions, but the manifests have %d", len(listed), len(expected))
	}
	for i, contribution := range listed {
		if !proto.Equal(contribution, expected[i]) {
			return fmt.Sprintf("omits or misstates the contribution pinned at position %d", expected[i].GetPinnedPosition())
		}
	}
	return ""
}

func (c *checker) listContributions(ref mandateRef, through position) []*fedfencev1.Contribution {
	var contributions []*fedfencev1.Contribution
	for _, v := range c.ledger.getStudy(ref.study).versions[1:] {
		if r := v.round; r.endPosition <= through && v.manifest.Contains(ref.index) {
			contributions = append(contributions, &fedfencev1.Contribution{
				Mandate: &fedfencev1.MandateRef{StudyId: ref.study, Index: ref.index}, Version: v.number,
				PinnedPosition: uint64(r.endPosition), PublishTimeMs: r.endTimeMs,
				Compensation: r.terms.scope.GetCompensation(), Currency: r.terms.scope.GetCurrency(), Charge: r.terms.charge,
			})
		}
	}
	return contributions
}

func (c *checker) isSameMandate(actual *fedfencev1.AuditMandate, m *mandate, contributions []*fedfencev1.Contribution, observation auditObservation) bool {
	var earned uint64
	for _, contribution := range contributions {
		earned += contribution.GetCompensation()
	}
	endPosition := m.endPosition
	if endPosition > observation.position {
		endPosition = 0
	}
	// A server's clock may differ from ledger time by the margin, in either direction.
	mayBeActive := observation.during.Start < c.boundLedgerTime(m.expiryMs).End
	mayBeExpired := observation.during.End >= c.boundLedgerTime(m.expiryMs-2*expiryMarginMs).Start
	var isStateRight bool
	switch actual.GetState() {
	case fedfencev1.MandateState_MANDATE_STATE_ACTIVE:
		isStateRight = endPosition == 0 && mayBeActive
	case fedfencev1.MandateState_MANDATE_STATE_EXPIRED:
		isStateRight = endPosition == 0 && mayBeExpired
	case fedfencev1.MandateState_MANDATE_STATE_SUPERSEDED:
		isStateRight = endPosition != 0 && c.ledger.entries[endPosition].kind == grantEntry
	case fedfencev1.MandateState_MANDATE_STATE_REVOKED:
		isStateRight = endPosition != 0 && !slices.Contains([]entryKind{grantEntry, restoreEntry}, c.ledger.entries[endPosition].kind)
	case fedfencev1.MandateState_MANDATE_STATE_SUSPENDED:
		isStateRight = endPosition != 0 && c.ledger.entries[endPosition].kind == restoreEntry
	}
	return isStateRight && actual.GetGrantPosition() == uint64(m.grantPosition) && actual.GetEndPosition() == uint64(endPosition) &&
		actual.GetExpiryMs() == m.expiryMs && proto.Equal(actual.GetScope(), c.ledger.scopes[m.scopeIndex]) &&
		actual.GetContributionCount() == uint64(len(contributions)) && actual.GetEarned() == earned
}

// checkAuditFreshness checks that each audit's position is at or after every
// write that was acknowledged, and every version that was seen, before the audit was sent.
func (c *checker) checkAuditFreshness() {
	if len(c.audits) == 0 {
		c.addViolation(AuditAccuracy, "the history has no correct audit")
		return
	}
	var visible []acknowledgement
	for _, s := range c.ledger.studies {
		for _, v := range s.versions[1:] {
			visible = append(visible, acknowledgement{v.round.endPosition, v.firstSeen})
		}
	}
	slices.SortFunc(visible, func(a, b acknowledgement) int { return cmp.Compare(b.position, a.position) })
	versions := newAcknowledgementIndex()
	for _, publication := range visible {
		versions.addAcknowledgement(publication)
	}
	for _, index := range []acknowledgementIndex{c.indexAcknowledgements(grantEntry, revocationEntry), versions} {
		for _, audit := range c.audits {
			if later := index.findEarliestAfter(audit.position); later.time < audit.during.Start {
				c.addViolation(AuditAccuracy, "audit at position %d was sent %v after a client learned of the record at position %d",
					audit.position, audit.during.Start.Sub(later.time), later.position)
			}
		}
	}
}
