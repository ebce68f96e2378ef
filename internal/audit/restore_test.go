package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// After a return to an earlier cluster ID, every first grant that named it would be valid again.
func TestReplayRefusesRestoreToUnlistedOrEarlierCluster(t *testing.T) {
	f, otherID := newFixture(t), protocol.NewID()
	require.NoError(t, f.ledger.AppendRestore(otherID, 1))
	require.NoError(t, f.ledger.AppendRestore(f.description.ID, 1))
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
	require.NoError(t, f.ledger.AppendRestore(f.description.ID, 1))
	f.positions["restore"] = f.getSize()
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
