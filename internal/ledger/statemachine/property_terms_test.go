package statemachine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// privateStudy is the study that upgradeLedger creates.
const privateStudy = testStudyCount + 1

// initialPrivacy allows two contributions, and leaves a remainder for a lower charge.
var initialPrivacy = protocol.Privacy{Budget: 25, Charge: 10}

func newTerms(scope protocol.Scope, privacy protocol.Privacy, description string) *protocol.Terms {
	terms := protocol.NewScopeTerms(scope, "", description, 1)
	terms.Privacy = privacy
	for i, field := range terms.Fields {
		terms.Fields[i].Columns = []string{field.Name}
	}
	return terms
}

func encodeTerms(version uint32, terms *protocol.Terms) *fedfencev1.Terms {
	message, err := consent.EncodeTerms(version, terms)
	if err != nil {
		panic(err)
	}
	return message
}

func (m *machine) newAmendment(study uint32, terms *fedfencev1.Terms) operation {
	terms.Version = m.log.getNextTermsVersion(study)
	return m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{StudyId: study, Terms: terms}}})
}

func (m *machine) newReview(study uint32, decision fedfencev1.ReviewDecision, isEditorial bool) operation {
	review := &fedfencev1.Review{StudyId: study, Decision: decision, Editorial: isEditorial}
	if decision == decisionApprove || decision == decisionReject {
		review.TermsHash = new(protocol.ComputeTermsHash(m.log.getPendingTerms(study).GetDocument()))[:]
	}
	return m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: review}})
}

// upgradeLedger raises the cluster version, and submits privateStudy for review.
func (m *machine) upgradeLedger(t require.TestingT) {
	m.clusterVersion = MaxClusterVersion
	m.drawn = slices.DeleteFunc(m.drawn, func(o operation) bool { return o.command.GetAmendTerms() != nil })
	m.applyOperations(t, true, m.newCreation(privateStudy, encodeTerms(1, newTerms(scopes[0], initialPrivacy, ""))), m.newAcquisition(privateStudy))
}

// drawTermsOperation submits an amendment, or reviews what awaits a reviewer.
func (m *machine) drawTermsOperation(t *rapid.T, study uint32, scope protocol.Scope) operation {
	if m.clusterVersion == 0 {
		return m.newAmendment(study, &fedfencev1.Terms{Scope: consent.ConvertScopeToProto(scope)})
	}
	switch choice := rapid.IntRange(0, 15).Draw(t, "review"); {
	case choice == 15:
		return m.newReview(study, decisionSuspend, false)
	case choice == 14:
		return m.newReview(study, decisionReject, false)
	case choice == 13 || choice < 9 && m.log.isSuspended(study):
		return m.newReview(study, decisionReinstate, false)
	case choice < 12 && m.log.getPendingTerms(study) != nil:
		return m.newReview(study, decisionApprove, choice%4 == 3)
	}
	var privacy protocol.Privacy
	if study == privateStudy {
		privacy = rapid.SampledFrom([]protocol.Privacy{initialPrivacy, {Budget: 25, Charge: 5}, {Budget: 10, Charge: 10}, {Budget: 40, Charge: 10}, {Budget: 25, Charge: 15}}).Draw(t, "privacy")
	}
	return m.newAmendment(study, encodeTerms(0, newTerms(scope, privacy, rapid.SampledFrom([]string{"", "", "Licensed to insurers."}).Draw(t, "description"))))
}

// compareParticipation compares the terms, coverage and spent budgets in an audit with the model.
func (m *machine) compareParticipation(t require.TestingT, patient int, audit *fedfencev1.GetAuditResponse) {
	for _, mandate := range audit.GetMandates() {
		study, position := mandate.GetMandate().GetStudyId(), int(mandate.GetGrantPosition())
		listed := audit.Studies[slices.IndexFunc(audit.Studies, func(s *fedfencev1.AuditStudy) bool { return s.StudyId == study })]
		require.Equal(t, m.log.getSpent(patient, study), listed.Spent)
		require.Equal(t, m.log.getTerms(study).Version, listed.Terms[len(listed.Terms)-1].Version)
		if grant := m.log[position-1].grant; grant.HasTermsHash() {
			require.Equal(t, grant.TermsHash, protocol.ComputeTermsHash(listed.Terms[mandate.TermsVersion-listed.Terms[0].Version].Document))
		}
		if mandate.State == fedfencev1.MandateState_MANDATE_STATE_ACTIVE {
			require.Equal(t, m.log.getCoverage(position), mandate.Coverage)
		}
	}
}

// checkSignedLimits states the promise itself, without the model's coverage rule: each
// contribution is within the terms and the budget that its patient signed.
func (m *machine) checkSignedLimits(t require.TestingT) (exhaustedCount int) {
	for patient := range testPatientCount {
		for _, c := range m.log.listContributions(patient) {
			if c.study != privateStudy {
				continue
			}
			before := m.log[:c.pinnedPosition-1]
			signed, used := m.log[:m.log.listGrants(c.study)[c.index]].getTerms(c.study), before[:before.getOpenPosition(c.study)].getTerms(c.study)
			require.True(t, narrowsTerms(signed, used), "signed %v, used %v", signed, used)
			require.Equal(t, used.Privacy.Charge, m.log[c.pinnedPosition-1].command.GetPublish().GetCharge())
			require.LessOrEqual(t, m.log[:c.pinnedPosition].getSpent(patient, c.study), signed.Privacy.Budget)
		}
		if m.log.isExhausted(patient, privateStudy, m.log.getTerms(privateStudy)) {
			exhaustedCount++
		}
	}
	return exhaustedCount
}

// The histories have regrants, key rotations, retries, new coordinators, amendments, crashes and snapshots.
func TestNoHistoryExceedsASignedBudget(t *testing.T) {
	testprogram.SkipIfShort(t)
	checkUntilCovered(t, "exhausted a budget", func(t *rapid.T) bool {
		m := newMachine(t)
		defer func() { require.NoError(t, m.ledger.Close()) }()
		m.upgradeLedger(t)
		m.applyOperations(t, true, m.newReview(privateStudy, decisionApprove, false))
		m.runHistory(t, 12, privateStudy)
		return m.checkSignedLimits(t) > 0
	})
}

func TestUpgradedLedgerAgreesWithNaiveReplay(t *testing.T) {
	testprogram.SkipIfShort(t)
	rapid.Check(t, func(t *rapid.T) {
		m := newMachine(t)
		defer func() { require.NoError(t, m.ledger.Close()) }()
		m.runHistory(t, 3, 1)
		m.upgradeLedger(t)
		m.runHistory(t, 9, 1, 1, 1, privateStudy)
		replayed := m.replayRecords(t)
		defer func() { require.NoError(t, replayed.Close()) }()
		require.Equal(t, listDerivedRows(t, m.ledger), listDerivedRows(t, replayed))
	})
}
