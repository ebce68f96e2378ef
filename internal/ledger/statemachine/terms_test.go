package statemachine

import (
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// script drives privateStudy, and states each expected result itself, without the model's decisions.
type script struct {
	*machine
	t *testing.T
}

// newScript returns a ledger in which patient 0 holds mandate 0 of the approved privateStudy.
func newScript(t *testing.T) script {
	s := script{newMachine(t), t}
	t.Cleanup(func() { require.NoError(t, s.ledger.Close()) })
	s.upgradeLedger(t)
	s.requireAccepted(s.newReview(privateStudy, decisionApprove, false))
	s.grantMandate()
	return s
}

func (s script) requireAccepted(o operation) *fedfencev1.Record {
	s.t.Helper()
	result := s.applyOperations(s.t, true, o)[0]
	require.Nil(s.t, result.GetRejection())
	return result.GetRecord()
}

func (s script) requireRejected(o operation, reason fedfencev1.RejectionReason, message string) {
	s.t.Helper()
	rejection := s.applyCommand(s.t, o.command, true).GetRejection()
	s.entries = append(s.entries, Entry{Index: uint64(len(s.entries) + 1)})
	require.Equal(s.t, reason, rejection.GetReason(), rejection.GetMessage())
	require.Contains(s.t, rejection.GetMessage(), message)
}

func (s script) grantMandate() uint32 {
	s.t.Helper()
	scope := consent.ConvertScopeFromProto(s.log.getTerms(privateStudy).Scope)
	return s.requireAccepted(s.newWrite(s.t, 0, privateStudy, &scope, 1<<40)).Granted.Index
}

func (s script) approveAmendment(terms *protocol.Terms, isEditorial bool) {
	s.t.Helper()
	s.requireAccepted(s.newAmendment(privateStudy, encodeTerms(0, terms)))
	s.requireAccepted(s.newReview(privateStudy, decisionApprove, isEditorial))
}

// newPublication opens a round if none is open, and returns the Publish of exactly these mandates.
func (s script) newPublication(mandates ...uint32) operation {
	s.t.Helper()
	if s.log.getOpenPosition(privateStudy) == 0 {
		s.requireAccepted(s.newRoundStep(privateStudy))
	}
	o := s.newRoundStep(privateStudy)
	o.manifest = roaring.BitmapOf(mandates...)
	o.command.GetPublish().Manifest, o.command.GetPublish().TotalWeight = consent.MarshalBitmap(o.manifest), uint64(len(mandates))
	return o
}

// requireFenced requires that a new round cannot include the mandate.
func (s script) requireFenced(mandate uint32) {
	s.t.Helper()
	s.requireRejected(s.newPublication(mandate), reasonMandateNotCovering, "1 of 1 mandates")
	s.requireAccepted(s.newAbort(privateStudy))
}

// replayRecords returns a new ledger with the records of this one, as a restore builds it.
func (m *machine) replayRecords(t require.TestingT) *Ledger {
	records, err := m.ledger.ListRecords(0, math.MaxUint64, math.MaxInt)
	require.NoError(t, err)
	replayed, err := Open(Options{FS: vfs.NewMem(), Directory: "state", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, replayed.ReplayRecords(records))
	return replayed
}

// listDerivedRows returns the rows that depend only on the records.
func listDerivedRows(t require.TestingT, l *Ledger) map[string]string {
	rows := make(map[string]string)
	require.NoError(t, schema.ScanRows(l.current.Load().db, schema.MetadataTable.NewKey().GetPrefixEnd(), nil, func(k schema.Key, value []byte) error {
		if !slices.Contains(rejectionTables, schema.Table(k[0])) {
			rows[string(k)] = string(value)
		}
		return nil
	}))
	return rows
}

func TestOnlyASignatureRaisesTheBudget(t *testing.T) {
	larger := newTerms(scopes[0], protocol.Privacy{Budget: 30, Charge: 10}, "")
	for name, disturb := range map[string]func(script) (mandate uint32){
		"nothing": func(script) uint32 { return 0 },
		"regrant": func(s script) uint32 { return s.grantMandate() },
		"revocation and regrant": func(s script) uint32 {
			s.requireAccepted(s.newWrite(s.t, 0, privateStudy, nil, 0))
			return s.grantMandate()
		},
		"key rotation": func(s script) uint32 {
			s.requireAccepted(s.newRotation(0))
			return s.grantMandate()
		},
		"new coordinator": func(s script) uint32 {
			s.requireAccepted(s.newAcquisition(privateStudy))
			return 0
		},
		"regrant and restart": func(s script) uint32 {
			s.grantMandate()
			require.NoError(s.t, s.ledger.Close())
			s.openLedger(s.t)
			return s.grantMandate()
		},
		"amendment and regrant": func(s script) uint32 {
			s.approveAmendment(newTerms(scopes[5], initialPrivacy, ""), false)
			return s.grantMandate()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			first := s.newPublication(0)
			require.Equal(t, s.requireAccepted(first).Position, s.requireAccepted(first).Position, "a retry is charged once")
			mandate := disturb(s)
			require.Equal(t, []uint32{mandate}, s.requireAccepted(s.newPublication(mandate)).Retired)
			mandate = disturb(s)
			s.requireFenced(mandate)

			s.approveAmendment(larger, false)
			s.requireFenced(mandate)
			mandate = s.grantMandate()
			s.requireAccepted(s.newPublication(mandate))
			s.requireFenced(mandate)
			listed, err := s.ledger.ListDeviceMandates(protocol.PatientID{}, s.key, 0)
			require.NoError(t, err)
			require.EqualValues(t, 30, listed.Mandates[0].Spent)
			require.Equal(t, fedfencev1.Coverage_COVERAGE_BUDGET_EXHAUSTED, listed.Mandates[0].Coverage)
			require.Equal(t, encodeTerms(0, larger).Document, listed.Mandates[0].SignedTerms.Document)
		})
	}
}

func TestFenceChecksTheBudgetOfAMandateThatWasNotRetired(t *testing.T) {
	s := newScript(t)
	s.requireAccepted(s.newPublication(0))
	mandates := &s.ledger.current.Load().mandates[privateStudy-1]
	mandates.addSpent(0, initialPrivacy.Budget-initialPrivacy.Charge+1-mandates.spent[0])
	s.requireFenced(0)
}

func TestAmendmentKeepsCoverageOnlyIfItNarrowsOrIsEditorial(t *testing.T) {
	for name, test := range map[string]struct {
		terms                      *protocol.Terms
		isEditorial, keepsCoverage bool
	}{
		"fewer fields":   {newTerms(scopes[3], initialPrivacy, ""), false, true},
		"more noise":     {newTerms(scopes[0], protocol.Privacy{Budget: 25, Charge: 5}, ""), false, true},
		"editorial text": {newTerms(scopes[0], initialPrivacy, "Corrected."), true, true},
		"other text":     {newTerms(scopes[0], initialPrivacy, "Licensed to insurers."), false, false},
		"more fields":    {newTerms(scopes[1], initialPrivacy, ""), false, false},
		"less noise":     {newTerms(scopes[0], protocol.Privacy{Budget: 25, Charge: 11}, ""), false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			staleGrant := s.newWrite(t, 1, privateStudy, &scopes[1], 1<<40)
			impact, err := s.ledger.CountAmendmentImpact(privateStudy, encodeTerms(2, test.terms), 0)
			require.NoError(t, err)
			require.Equal(t, test.keepsCoverage && !test.isEditorial, impact.UncoveredCount == 0)
			s.approveAmendment(test.terms, test.isEditorial)
			s.requireRejected(staleGrant, reasonTermsChanged, "read the current terms")
			if test.keepsCoverage {
				s.requireAccepted(s.newPublication(0))
				return
			}
			s.requireFenced(0)
			s.approveAmendment(newTerms(scopes[0], initialPrivacy, ""), true)
			s.requireFenced(0)
			require.Equal(t, fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED, s.readAudit(t, 0, 0, func() {}).Mandates[0].Coverage)
			s.requireAccepted(s.newPublication(s.grantMandate()))
		})
	}
}

func TestStoredGrantCoversOnlyTheTermsOfTheUpgradeOrNarrowerOnes(t *testing.T) {
	s := script{newMachine(t), t}
	defer func() { require.NoError(t, s.ledger.Close()) }()
	// Mandate 1 lacks a field of the terms.
	s.applyOperations(t, true, s.newWrite(t, 0, 1, &scopes[1], 1<<40), s.newWrite(t, 1, 1, &scopes[3], 1<<40), s.newRoundStep(1))
	delayedGrant := s.newWrite(t, 2, 1, &scopes[1], 1<<40)
	s.upgradeLedger(t)
	s.requireAccepted(s.newRoundStep(1, 0))
	amendScope := func(scope protocol.Scope) {
		s.requireAccepted(s.newAmendment(1, encodeTerms(0, newTerms(scope, protocol.Privacy{}, ""))))
		s.requireAccepted(s.newReview(1, decisionApprove, false))
		s.requireAccepted(s.newRoundStep(1))
	}
	amendScope(scopes[3])
	s.requireRejected(s.newRoundStep(1, 0, 1), reasonMandateNotCovering, "1 of 2 mandates")
	s.requireAccepted(s.newRoundStep(1, 0))
	amendScope(scopes[1])
	s.requireRejected(s.newRoundStep(1, 0), reasonMandateNotCovering, "1 of 1 mandates")
	s.requireRejected(delayedGrant, reasonTermsChanged, "requires format 2")
}

func TestOpenRoundKeepsItsMinimumContributorCount(t *testing.T) {
	s := newScript(t)
	stricter, laxer := newTerms(scopes[0], initialPrivacy, ""), newTerms(scopes[0], initialPrivacy, "")
	stricter.MinContributorCount = 2
	s.approveAmendment(stricter, false)
	publication := s.newPublication(0)
	s.approveAmendment(laxer, false)
	s.requireRejected(publication, reasonTooFewContributors, "below min_contributor_count 2")
	s.requireAccepted(s.newAbort(privateStudy))
	s.requireAccepted(s.newPublication(s.grantMandate()))
}

func TestSuspensionFencesTheOpenRound(t *testing.T) {
	s := newScript(t)
	publication := s.newPublication(0)
	s.requireAccepted(s.newReview(privateStudy, decisionSuspend, false))
	s.requireRejected(publication, reasonWrongRound, "not open")
	s.requireAccepted(s.newStateChange(privateStudy, studyActive, 0))
	s.approveAmendment(newTerms(scopes[3], initialPrivacy, ""), false)
	s.requireRejected(s.newRoundStep(privateStudy), reasonStudyNotActive, "suspended")
	s.requireRejected(s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40), reasonStudyNotActive, "suspended")
	s.requireAccepted(s.newWrite(t, 1, privateStudy, nil, 0))

	s.requireAccepted(s.newReview(privateStudy, decisionReinstate, false))
	s.requireRejected(publication, reasonWrongRound, "not open")
	s.requireAccepted(s.newPublication(0))
}

// A client discards a rejected grant, although another attempt with the same bytes may still be in flight.
func TestRejectedGrantStaysRejected(t *testing.T) {
	s := newScript(t)
	duringSuspension, duringAmendment := s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40), s.newWrite(t, 2, privateStudy, &scopes[0], 1<<40)
	results := s.applyOperations(t, true, s.newReview(privateStudy, decisionSuspend, false), duringSuspension,
		s.newReview(privateStudy, decisionReinstate, false), duringSuspension)
	require.Equal(t, reasonStudyNotActive, results[3].GetRejection().GetReason())
	s.approveAmendment(newTerms(scopes[1], initialPrivacy, ""), false)
	s.requireRejected(duringAmendment, reasonTermsChanged, "read the current terms")
	s.approveAmendment(newTerms(scopes[0], initialPrivacy, ""), false)
	for range 2 {
		s.requireRejected(duringSuspension, reasonStudyNotActive, "sign a new grant")
		s.requireRejected(duringAmendment, reasonTermsChanged, "sign a new grant")
		require.NoError(t, s.ledger.Close())
		s.openLedger(t)
	}
	s.requireAccepted(s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40))
}

func TestGrantReceiptHoldsTheSignedDocument(t *testing.T) {
	s := newScript(t)
	position, signed := uint64(len(s.log)), s.log.getTerms(privateStudy)
	s.approveAmendment(newTerms(scopes[0], initialPrivacy, "Licensed to insurers."), false)
	content, err := s.ledger.DescribeConsentEvent(t.Context(), protocol.PatientID{}, position)
	require.NoError(t, err)
	require.Equal(t, signed.Document, content.Terms)
}

func TestEachRejectionOfSignedTermsNamesItsCause(t *testing.T) {
	s := newScript(t)
	newCreation := func(change func(*protocol.Terms, *fedfencev1.CreateStudy)) operation {
		terms, o := newTerms(scopes[0], initialPrivacy, ""), s.newCreation(privateStudy+1, nil)
		change(terms, o.command.GetCreateStudy())
		o.command.GetCreateStudy().Terms = encodeTerms(1, terms)
		return o
	}
	for message, change := range map[string]func(*protocol.Terms, *fedfencev1.CreateStudy){
		`field "age" lists no column`:       func(terms *protocol.Terms, _ *fedfencev1.CreateStudy) { terms.Fields[0].Columns = nil },
		"config.min_contributor_count is 1": func(terms *protocol.Terms, _ *fedfencev1.CreateStudy) { terms.MinContributorCount = 2 },
		`title is "Other"`:                  func(_ *protocol.Terms, create *fedfencev1.CreateStudy) { create.Title = "Other" },
		"max_weight is 2":                   func(_ *protocol.Terms, create *fedfencev1.CreateStudy) { create.Config.MaxWeight = 2 },
	} {
		s.requireRejected(newCreation(change), reasonInvalidArgument, message)
	}
	unlisted, large, forged := newTerms(scopes[0], initialPrivacy, ""), newTerms(scopes[0], initialPrivacy, ""), encodeTerms(0, newTerms(scopes[0], initialPrivacy, ""))
	unlisted.Fields[0].Columns, large.MinContributorCount, forged.Privacy.Budget = nil, 11, 1000
	for message, terms := range map[string]*fedfencev1.Terms{
		"lists no column": encodeTerms(0, unlisted), "cohort_size is 10": encodeTerms(0, large), "differ from those derived": forged,
		"add or remove privacy": encodeTerms(0, newTerms(scopes[0], protocol.Privacy{}, "")), "terms.document is empty": {Scope: forged.Scope},
	} {
		s.requireRejected(s.newAmendment(privateStudy, terms), reasonInvalidArgument, message)
	}

	scopeGrant := s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40)
	changePayload(t, func(g *protocol.Grant) { g.TermsHash = protocol.Hash{} })(scopeGrant.command)
	s.requireRejected(scopeGrant, reasonTermsChanged, "requires format 2")
	s.requireRejected(s.newReview(privateStudy, decisionApprove, false), reasonTermsChanged, "no terms that await review")
	s.requireRejected(s.newReview(privateStudy, decisionReinstate, false), reasonStudyNotActive, "not suspended")
	s.requireRejected(s.newReview(privateStudy, decisionSuspend, true), reasonInvalidArgument, "only an approval")
	s.requireRejected(s.newReview(privateStudy, 9, false), reasonInvalidArgument, "decision is 9")
	s.requireRejected(s.newReview(privateStudy+1, decisionSuspend, false), reasonNotFound, "does not exist")
	s.requireAccepted(s.newAmendment(privateStudy, encodeTerms(0, newTerms(scopes[3], initialPrivacy, ""))))
	staleApproval := s.newReview(privateStudy, decisionApprove, false)
	s.requireAccepted(s.newAmendment(privateStudy, encodeTerms(0, newTerms(scopes[5], initialPrivacy, ""))))
	s.requireRejected(staleApproval, reasonTermsChanged, "read them again")
	s.requireRejected(s.newReview(privateStudy, decisionApprove, true), reasonInvalidArgument, `purpose changes from "research" to "marketing"`)

	noiseless, misscaled := s.newPublication(0), s.newPublication(0)
	noiseless.command.GetPublish().Charge, misscaled.command.GetPublish().MaxScaleExponent = 0, 1
	s.requireRejected(noiseless, reasonInvalidArgument, "drawn for charge 0")
	s.requireRejected(misscaled, reasonInvalidArgument, "max_scale_exponent is 1")
	s.requireAccepted(s.newPublication(0))
}

func TestLaterAuditPageShowsARetirementOfASupersededMandate(t *testing.T) {
	s := newScript(t)
	s.requireAccepted(s.newWrite(t, 0, privateStudy, &scopes[3], 1<<40))
	s.approveAmendment(newTerms(scopes[3], initialPrivacy, ""), false)
	audit := s.readAudit(t, 0, 1, func() { s.grantMandate() })
	require.Equal(t, fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED, audit.Mandates[1].Coverage)
}

func TestReceiptNamesOnlyAnApprovedStudy(t *testing.T) {
	const id = privateStudy + 1
	s := newScript(t)
	s.requireAccepted(s.newCreation(id, encodeTerms(1, newTerms(scopes[0], initialPrivacy, ""))))
	position := s.requireAccepted(s.newWrite(t, 0, id, nil, 0)).Position
	readStudyName := func() string {
		content, err := s.newAuditReader(10).DescribeConsentEvent(t.Context(), protocol.PatientID{}, position)
		require.NoError(t, err)
		return content.StudyName
	}
	require.Regexp(t, `^\d+$`, readStudyName())
	s.requireAccepted(s.newReview(id, decisionApprove, false))
	require.Equal(t, s.ledger.ListStudies()[id-1].Name, readStudyName())
}

func TestRevocationOfAnUnknownStudyStaysRejected(t *testing.T) {
	const id = privateStudy + 1
	s := newScript(t)
	revocation := s.newWrite(t, 1, id, nil, 0)
	s.requireRejected(revocation, reasonNotFound, "does not exist")
	s.requireAccepted(s.newCreation(id, encodeTerms(1, newTerms(scopes[0], initialPrivacy, ""))))
	s.requireAccepted(s.newReview(id, decisionApprove, false))
	s.requireAccepted(s.newWrite(t, 1, id, &scopes[0], 1<<40))
	s.restartLedger()
	s.requireRejected(revocation, reasonNotFound, "sign a new revocation")
	require.Len(t, s.commitOperation(s.newWrite(t, 1, id, nil, 0)).Ended, 1)
}

func TestLowerBudgetAppliesFromTheNextRound(t *testing.T) {
	lower := newTerms(scopes[0], protocol.Privacy{Budget: 12, Charge: 5}, "")
	for name, newRetirement := range retirementOperations {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireAccepted(s.newPublication(0))
			s.requireAccepted(s.newRoundStep(privateStudy))
			s.approveAmendment(lower, false)
			require.Equal(t, []uint32{0}, s.requireAccepted(newRetirement(s)).Retired)
			require.Equal(t, listDerivedRows(t, s.ledger), listDerivedRows(t, s.replayRecords(t)))
		})
	}
}

func TestLowerChargeNeitherRevivesAMandateNorExcludesItFromTheOpenRound(t *testing.T) {
	for name, newRetirement := range retirementOperations {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireAccepted(s.newPublication(0))
			s.requireAccepted(s.newRoundStep(privateStudy))
			for _, charge := range []uint64{5, 2, 1} {
				s.approveAmendment(newTerms(scopes[0], protocol.Privacy{Budget: 12, Charge: charge}, ""), false)
				s.restartLedger()
				require.Zero(t, s.ledger.CountMandates(s.ledger.getHead().getStudy(privateStudy), 0).Covering)
			}
			require.Equal(t, fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED, s.readAudit(t, 0, 0, func() {}).Mandates[0].Coverage)
			require.Equal(t, []uint32{0}, s.requireAccepted(newRetirement(s)).Retired)
			require.Equal(t, listDerivedRows(t, s.ledger), listDerivedRows(t, s.replayRecords(t)))
			s.requireFenced(0)
		})
	}
}

// retirementOperations return the operation that retires the mandates which an approval left to the open round.
var retirementOperations = map[string]func(script) operation{
	"publication": func(s script) operation { return s.newPublication(0) },
	"next round": func(s script) operation {
		require.Empty(s.t, s.requireAccepted(s.newAbort(privateStudy)).Retired)
		return s.newRoundStep(privateStudy)
	},
}
