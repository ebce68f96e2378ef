package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	approve   = fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE
	reject    = fedfencev1.ReviewDecision_REVIEW_DECISION_REJECT
	suspend   = fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND
	reinstate = fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE
)

// newPrivateTerms allow two contributions.
func newPrivateTerms(description string) *protocol.Terms {
	return &protocol.Terms{
		Purpose: "research", Fields: []protocol.Field{{Name: "ecg", Columns: []string{"lead_1"}}}, Compensation: 5, Currency: "USD", MinContributorCount: 1,
		Privacy: protocol.Privacy{Budget: 200, Charge: 100}, Texts: []protocol.Text{{Language: "en", Title: "Heart", Description: description}},
	}
}

// newPrivateFixture returns a ledger at cluster version 2. Patient i first holds mandate i.
//
//	version 1: mandates 0, 1, 2
//	version 2: mandates 0, 1, after an editorial amendment. Their patients have then spent their budgets.
//	version 3: mandate 6 of patient 2, after a change of text. Patients 0 and 1 hold mandates 4 and 5, and patient 3 has not signed again.
func newPrivateFixture(t testing.TB) *fixture {
	f := newEmptyFixture(t, protocol.ClusterID{3})
	f.clusterVersion = reviewFormatVersion
	f.createStudy("Heart", panicOnError(consent.EncodeTerms(1, newPrivateTerms("Nevr sold."))))
	f.reviewStudy("approve", approve, false)
	f.commitCommand("register", &fedfencev1.Command{Kind: &fedfencev1.Command_RegisterCredential{
		RegisterCredential: &fedfencev1.Credential{SerialNumber: []byte{1}, Holder: "researcher/actor", ExpiryMs: distantExpiryMs},
	}})
	grant := func(name string, patient int, previous string) {
		f.commitCommand(name, f.signGrant(f.patients[patient], f.positions[previous], newScope(5, "USD"), distantExpiryMs))
	}
	for i := range 4 {
		f.enrollPatient(protocol.Ed25519)
		grant(fmt.Sprint("grant ", i), i, "")
	}
	f.openRound("open 1")
	f.publishVersion("version 1", 0, 1, 2)
	f.submitTerms("submit typo", 2, "Never sold.")
	f.reviewStudy("approve typo", approve, true)
	f.openRound("open 2")
	f.commitCommand("during round 2", newCredentialRevocation("auditor/a"))
	f.publishVersion("version 2", 0, 1)
	f.submitTerms("submit rejected", 3, "Sold.")
	f.reviewStudy("reject", reject, false)
	f.submitTerms("submit license", 3, "Licensed to insurers.")
	f.reviewStudy("approve license", approve, false)
	grant("regrant 0", 0, "grant 0")
	f.rotateKey("rotate 1", f.patients[1])
	grant("regrant 1", 1, "rotate 1")
	grant("regrant 2", 2, "grant 2")
	f.openRound("open suspended")
	f.reviewStudy("suspend", suspend, false)
	f.reviewStudy("reinstate", reinstate, false)
	f.openRound("open 3")
	f.publishVersion("version 3", 6)
	return f
}

func newCredentialRevocation(holder string) *fedfencev1.Command {
	return &fedfencev1.Command{Kind: &fedfencev1.Command_RevokeCredential{RevokeCredential: &fedfencev1.RevokeCredential{Holder: holder}}}
}

func (f *fixture) submitTerms(name string, version uint32, description string) {
	f.commitCommand(name, &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{
		StudyId: fixtureStudyID, Terms: panicOnError(consent.EncodeTerms(version, newPrivateTerms(description))),
	}}})
}

func (f *fixture) reviewStudy(name string, decision fedfencev1.ReviewDecision, isEditorial bool) {
	f.commitCommand(name, &fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{
		StudyId: fixtureStudyID, Decision: decision, TermsHash: f.getStudy().GetPendingTerms().GetHash(), Editorial: isEditorial,
	}}})
}

func TestReplayNamesViolationsOfTermsReviewAndBudgets(t *testing.T) {
	f := newPrivateFixture(t)
	summary, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
	require.Equal(t, Summary{SignatureCount: 7, VersionCount: 3, ContributionCount: 6}, summary)

	type record = fedfencev1.Record
	setDecision := func(decision fedfencev1.ReviewDecision) func(*record) {
		return func(r *record) { r.Command.GetReview().Decision = decision }
	}
	signTerms := func(hash protocol.Hash) func(*record) {
		return func(r *record) {
			grant := panicOnError(protocol.ParsePayload(r.Command.GetGrant().GetPayload())).(*protocol.Grant)
			grant.TermsHash = hash
			r.Command.Kind = &fedfencev1.Command_Grant{Grant: panicOnError(client.Sign(grant, f.patients[2].key))}
		}
	}
	for _, test := range []struct {
		// faultName is the record at which the replay must fail, once alter has changed the record name.
		name, faultName string
		alter           func(*record)
		expected        string
	}{
		{"version 3", "version 3", setManifest(4, 6), "mandate 4, whose patient has then spent 300, above the privacy budget of 200"},
		{"version 3", "version 3", setManifest(5, 6), "mandate 5, whose patient has then spent 300"},
		{"version 3", "version 3", setManifest(3, 6), fmt.Sprint("mandate 3, whose patient has not signed the terms approved at position ", f.positions["approve license"])},
		{"version 3", "version 3", func(r *record) { r.Command.GetPublish().Charge = 0 }, "charge is 0, expected 100"},
		{"approve typo", "version 2", func(r *record) { r.Command.GetReview().Editorial = false }, "mandate 0, whose patient has not signed"},
		{"approve", "grant 0", setDecision(reject), "no reviewer has approved"},
		{"approve license", "regrant 0", setDecision(reject), "but the current ones, version 2"},
		{"approve license", "approve license", func(r *record) { r.Command.GetReview().TermsHash[0]++ }, "are not pending"},
		{"regrant 2", "regrant 2", signTerms(protocol.ComputeTermsHash(panicOnError(newPrivateTerms("Never sold.").Marshal()))), "but the current ones, version 3"},
		{"regrant 2", "regrant 2", signTerms(protocol.Hash{}), "grant signs no terms"},
		{"reinstate", "open 3", setDecision(suspend), "study was suspended"},
		{"during round 2", "version 2", func(r *record) {
			r.Command.Kind = &fedfencev1.Command_Review{Review: &fedfencev1.Review{StudyId: fixtureStudyID, Decision: suspend}}
		}, "no round is open"},
		{"during round 2", "open suspended", func(r *record) { r.Command.Kind = newCredentialRevocation("researcher/actor").Kind }, "every credential of the owner"},
		{"register", "open 1", func(r *record) { r.Command.GetRegisterCredential().ExpiryMs = 1 }, "every credential of the owner"},
		{"submit license", "submit license", func(r *record) { r.FormatVersion = 1 }, "format_version is 1, below"},
		{"register", "register", func(r *record) {
			r.Command.Kind = &fedfencev1.Command_MarkBenchmarkCluster{MarkBenchmarkCluster: new(fedfencev1.MarkBenchmarkCluster)}
		}, "position of the benchmark mark"},
	} {
		f.requireFault(f.forgeExport(f.alterLeaves(test.name, test.alter)), f.positions[test.faultName], test.expected)
	}
}

func TestReplayKeepsSpentBudgetAcrossARestore(t *testing.T) {
	f := newPrivateFixture(t)
	f.description.ID, f.description.PreviousIDs = protocol.NewID(), []protocol.ClusterID{f.description.ID}
	f.restoreAndReopen(0)
	for _, patient := range f.patients[2:] {
		f.commitCommand("grant after restore", f.signGrant(patient, 0, newScope(5, "USD"), distantExpiryMs))
	}
	f.openRound("open 4")
	f.publishVersion("version 4", 8)
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
	f.requireFault(f.forgeExport(f.alterLeaves("version 4", setManifest(7, 8))), f.positions["version 4"], "mandate 7, whose patient has then spent 300")
}

func TestGrantReceiptHoldsTheSignedTerms(t *testing.T) {
	f := newPrivateFixture(t)
	for name, description := range map[string]string{"grant 2": "Nevr sold.", "regrant 2": "Licensed to insurers."} {
		require.Equal(t, newPrivateTerms(description), panicOnError(f.openDocument(f.issueReceipt(2, name, nil))).Receipt.Terms)
	}
	for _, document := range [][]byte{nil, f.getStudy().GetTerms().GetDocument()} {
		_, err := f.openDocument(f.issueReceipt(2, "grant 2", func(content *fedfencev1.ReceiptContent) { content.Terms = document }))
		require.ErrorContains(t, err, "but its grant signs")
	}
}
