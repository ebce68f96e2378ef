package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReplayChecksValiditiesNamedRevocationsAndDeviceRemovals(t *testing.T) {
	f := newFixture(t)
	f.clusterVersion = archiveFormatVersion
	p, tablet := f.patients[2], f.generateKey(protocol.P256).PublicKey()
	signCommand := func(payload protocol.Payload) *fedfencev1.Command {
		return statemachine.NewWriteCommand(payload, panicOnError(client.Sign(payload, p.key)))
	}
	signGrant := func(previous string, change func(*protocol.Grant)) *fedfencev1.Command {
		grant := &protocol.Grant{
			Header: f.newHeader(p), Validity: protocol.Validity{KeyPosition: f.positions["rotate 2"], ClusterVersion: archiveFormatVersion, ExpiryMs: distantExpiryMs},
			Study: fixtureStudyID, PreviousPosition: f.positions[previous], Scope: newScope(70, "VND"), ExpiryMs: distantExpiryMs, DeviceKeys: []protocol.PublicKey{p.key.PublicKey()},
		}
		change(grant)
		return signCommand(grant)
	}
	addTablet := func(grant *protocol.Grant) { grant.DeviceKeys = append(grant.DeviceKeys, tablet) }
	revocationHeader := f.newHeader(p)
	f.commitCommand("with tablet", signGrant("revoke 2", addTablet))
	f.commitCommand("removal", signCommand(&protocol.DeviceRemoval{Header: f.newHeader(p), Key: tablet}))
	f.commitCommand("regrant", signGrant("removal", func(*protocol.Grant) {}))
	f.commitCommand("named", signCommand(&protocol.NamedRevocation{Header: revocationHeader, StudyName: "heart"}))
	f.commitCommand("last", f.signRevocation(p, fixtureStudyID))
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)

	for _, test := range []struct {
		name     string
		command  *fedfencev1.Command
		expected string
	}{
		{"regrant", signGrant("removal", addTablet), "has removed"},
		{"regrant", signGrant("removal", func(grant *protocol.Grant) { grant.Validity.KeyPosition++ }), "key position"},
		{"regrant", signGrant("removal", func(grant *protocol.Grant) { grant.Validity.ClusterVersion++ }), "needs cluster version 5"},
		{"regrant", signGrant("removal", func(grant *protocol.Grant) { grant.Validity.ExpiryMs = int64(f.positions["regrant"]) * stepMs }), "expired"},
		{"removal", signCommand(&protocol.DeviceRemoval{Header: f.newHeader(p), Key: f.patients[0].key.PublicKey()}), "record ends"},
		{"named", signCommand(&protocol.NamedRevocation{Header: f.newHeader(p), StudyName: "lung"}), `names study "lung"`},
		{"last", signCommand(&protocol.Revocation{Header: revocationHeader, Study: fixtureStudyID}), "repeats an earlier record"},
	} {
		leaves := f.alterLeaves(test.name, func(record *fedfencev1.Record) { record.Command = test.command })
		f.requireFault(f.forgeExport(leaves), f.positions[test.name], test.expected)
	}
}
