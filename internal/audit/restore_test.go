package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// After a return to an earlier cluster ID, every first grant that named it would be valid again.
func TestReplayRefusesRestoreToUnlistedOrEarlierCluster(t *testing.T) {
	f, otherID := newFixture(t), protocol.NewID()
	complete := &fedfencev1.Restore{LogComplete: true, Witnesses: []string{"aggregator-0"}}
	require.NoError(t, f.ledger.AppendRestore(otherID, complete))
	require.NoError(t, f.ledger.AppendRestore(f.description.ID, complete))
	export := f.writeExport(f.listLeaves())
	f.requireFault(export, f.getSize()-1, "cluster file does not list")
	f.description.PreviousIDs = []protocol.ClusterID{f.description.ID, otherID}
	f.requireFault(export, f.getSize(), "returns to")
}

func TestReplayRefusesRepeatedKeyAuthorization(t *testing.T) {
	f := newPrivateFixture(t)
	p := f.patients[0]
	authorization := signWithKey(p, &protocol.KeyAuthorization{Header: f.newHeader(p), Key: f.generateKey(protocol.Ed25519).PublicKey()}, nil)
	f.commitCommand("authorize", authorization)
	f.commitCommand("last", f.signRevocation(p, protocol.AllStudies))
	leaves := f.alterLeaves("last", func(record *fedfencev1.Record) { record.Command, record.Ended = authorization, nil })
	f.requireFault(f.forgeExport(leaves), f.getSize(), "repeats an earlier record")
}

func TestReplayChecksLastVersionsInReceiptOfRestore(t *testing.T) {
	f := newFixture(t)
	f.description.ID, f.description.PreviousIDs = protocol.NewID(), []protocol.ClusterID{f.description.ID}
	f.restoreAndReopen(0)
	// Version 1 is the last one of another patient.
	receipt := f.issueReceipt(0, "restore", func(content *fedfencev1.ReceiptContent) { content.LastVersions[0].Version = 1 })
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{Earlier: []*Document{panicOnError(f.openDocument(receipt))}})
	require.ErrorContains(t, err, "but the manifests give map[1:4]")
}

func TestOwnersExpiryOutlastsRestoresUntilANewCertificateIsRegistered(t *testing.T) {
	credentials := make(credentialState)
	requireExpiry := func(expectedMs int64) {
		require.NoError(t, credentials.checkOwner("lan", expectedMs-1))
		require.Error(t, credentials.checkOwner("lan", expectedMs))
	}
	credentials.registerCredential(&fedfencev1.Credential{Holder: ownerPrefix + "lan", SerialNumber: []byte{1}, ExpiryMs: 100})
	for range 2 {
		credentials.resetCredentials()
		requireExpiry(100)
	}
	credentials.registerCredential(&fedfencev1.Credential{Holder: ownerPrefix + "lan", SerialNumber: []byte{2}, ExpiryMs: 50})
	requireExpiry(50)
}

// reconcileAccounts keeps the ledger's time.
func (f *fixture) reconcileAccounts() {
	results := panicOnError(f.ledger.ApplyEntry(statemachine.Entry{Index: f.ledger.GetState().AppliedIndex + 1, Commands: []*fedfencev1.Command{{
		RequestId: new(protocol.NewID())[:], Actor: "registrar", Kind: &fedfencev1.Command_ReconcileAccounts{ReconcileAccounts: new(fedfencev1.ReconcileAccounts)},
	}}}))
	f.positions["reconcile"] = results[0].GetRecord().GetPosition()
}

// restoreAndReopen restores an incomplete log as f.description.ID, and lets patients grant again.
func (f *fixture) restoreAndReopen(gapDurationMs uint64) {
	f.positions["restore"], f.positions["first skipped version"] = f.getSize()+1, f.getSize()+2
	require.NoError(f.t, f.ledger.AppendRestore(f.description.ID, &fedfencev1.Restore{GapDurationMs: gapDurationMs}))
	f.reconcileAccounts()
	f.commitCommand("reinstate after restore", &fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{StudyId: fixtureStudyID, Decision: reinstate}}})
}

func TestReplayRequiresAnIncompleteLogToFailSafe(t *testing.T) {
	f := newPrivateFixture(t)
	f.description.ID, f.description.PreviousIDs = protocol.NewID(), []protocol.ClusterID{f.description.ID}
	durationMs := uint64(f.getStudy().GetConfig().GetDurationMs())
	f.restoreAndReopen(durationMs)
	f.commitCommand("grant after restore", f.signGrant(f.patients[3], 0, newScope(5, "USD"), distantExpiryMs))
	f.enrollPatient(protocol.Ed25519)
	f.commitCommand("first grant", f.signGrant(f.patients[len(f.patients)-1], 0, newScope(5, "USD"), distantExpiryMs))
	f.openRound("open 4")
	f.publishVersion("version 4", 7)
	f.openRound("open 5")
	f.publishVersion("version 5", 8)
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
	for _, test := range []struct {
		name, faultName, expected string
		alter                     func(*fedfencev1.Record)
	}{
		{"version 5", "version 5", "mandate 7, whose patient has then spent 300", setManifest(7, 8)},
		{"reconcile", "grant after restore", "precedes the reconciliation", func(r *fedfencev1.Record) { r.Command.Actor = "other" }},
		{"reinstate after restore", "grant after restore", "suspended", func(r *fedfencev1.Record) { r.Command.GetReview().Decision = suspend }},
		{"restore", "restore", "expected at least one", func(r *fedfencev1.Record) { r.Command.GetRestore().Registrars = nil }},
		{"first skipped version", "first skipped version", "model_hash", func(r *fedfencev1.Record) { r.Command.GetRollback().ModelHash[0]++ }},
	} {
		f.requireFault(f.forgeExport(f.alterLeaves(test.name, test.alter)), f.positions[test.faultName], test.expected)
	}
}
