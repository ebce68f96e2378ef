package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEveryCommandKindHasRoles(t *testing.T) {
	for index := range commandKindDescriptor.Fields().Len() {
		require.Contains(t, commandRoles, commandKindDescriptor.Fields().Get(index).Name())
	}
}

func TestReplayChecksTheCredentialOfEachCommand(t *testing.T) {
	f := newFixture(t)
	f.clusterVersion = quotaFormatVersion
	newCredential := func(holder string, serialNumber byte) *fedfencev1.Credential {
		return &fedfencev1.Credential{Holder: holder, SerialNumber: []byte{serialNumber}, ExpiryMs: distantExpiryMs}
	}
	revokeCredential := func(name string, revocation *fedfencev1.RevokeCredential) {
		f.commitCommand(name, &fedfencev1.Command{Credential: newCredential("operator/actor", 10), Kind: &fedfencev1.Command_RevokeCredential{RevokeCredential: revocation}})
	}
	reviewStudy := func(name string, serialNumber byte, decision fedfencev1.ReviewDecision) {
		f.commitCommand(name, &fedfencev1.Command{Credential: newCredential("reviewer/actor", serialNumber), Kind: &fedfencev1.Command_Review{
			Review: &fedfencev1.Review{StudyId: fixtureStudyID, Decision: decision, Comment: "test"},
		}})
	}
	revokeCredential("by serial number", &fedfencev1.RevokeCredential{Holder: "reviewer/actor", SerialNumber: []byte{20}})
	reviewStudy("suspend", 21, fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND)
	revokeCredential("by name", &fedfencev1.RevokeCredential{Holder: "reviewer/actor"})
	f.commitCommand("register", &fedfencev1.Command{Kind: &fedfencev1.Command_RegisterCredential{RegisterCredential: newCredential("reviewer/actor", 22)}})
	reviewStudy("reinstate", 22, fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE)
	f.commitCommand("rotate", &fedfencev1.Command{Credential: newCredential("registrar/actor", 40), Kind: &fedfencev1.Command_RotateKey{
		RotateKey: &fedfencev1.RotateKey{PatientId: f.patients[0].id[:], PublicKey: f.generateKey(protocol.Ed25519).PublicKey()},
	}})
	terms := newPrivateTerms("Amended.")
	terms.Privacy = protocol.Privacy{}
	f.commitCommand("submit", &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{
		StudyId: fixtureStudyID, Terms: panicOnError(consent.EncodeTerms(f.getStudy().GetTerms().GetVersion()+1, terms)),
	}}})
	f.commitCommand("approve", &fedfencev1.Command{Credential: newCredential("reviewer/actor", 22), Kind: &fedfencev1.Command_Review{
		Review: &fedfencev1.Review{StudyId: fixtureStudyID, Decision: approve, TermsHash: f.getStudy().GetPendingTerms().GetHash()},
	}})
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)

	for _, test := range []struct {
		altered, expected string
		credential        *fedfencev1.Credential
	}{
		{"reinstate", "role of the credential", newCredential("researcher/actor", 30)},
		{"by name", "role of the credential", newCredential("reviewer/actor", 21)},
		{"by name", "role of the credential", newCredential("researcher/actor", 30)},
		{"rotate", "role of the credential", newCredential("researcher/actor", 30)},
		{"approve", "role of the credential", newCredential("researcher/actor", 30)},
		{"reinstate", "actor is", newCredential("reviewer/other", 30)},
		{"suspend", "is revoked", newCredential("reviewer/actor", 20)},
		{"reinstate", "is revoked", newCredential("reviewer/actor", 21)},
		{"reinstate", "is revoked", newCredential("reviewer/actor", 23)},
		{"suspend", "expired at 1", &fedfencev1.Credential{Holder: "reviewer/actor", SerialNumber: []byte{21}, ExpiryMs: 1}},
	} {
		leaves := f.alterLeaves(test.altered, func(record *fedfencev1.Record) { record.Command.Credential = test.credential })
		f.requireFault(f.forgeExport(leaves), f.positions[test.altered], test.expected)
	}
}
