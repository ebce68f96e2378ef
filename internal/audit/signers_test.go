package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// signWithKey returns a revocation or a key authorization with the signer_key of key. If key is nil, the patient key signs.
func signWithKey(p *testPatient, payload protocol.Payload, key *protocol.PrivateKey) *fedfencev1.Command {
	signed := panicOnError(client.Sign(payload, p.key))
	if key != nil {
		signed = panicOnError(client.Sign(payload, key))
		signed.SignerKey = key.PublicKey()
	}
	if _, isRevocation := payload.(*protocol.Revocation); isRevocation {
		return &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: signed}}
	}
	return &fedfencev1.Command{Kind: &fedfencev1.Command_KeyAuthorization{KeyAuthorization: signed}}
}

func TestReplayAcceptsOnlyAuthorizedKeysAndGrantedDevices(t *testing.T) {
	f := newFixture(t)
	f.clusterVersion = reviewFormatVersion
	p, first, second, stranger := f.patients[0], f.generateKey(protocol.P256), f.generateKey(protocol.Ed25519), f.generateKey(protocol.Ed25519)
	deviceKey := p.key
	authorizeKey := func(key, signer *protocol.PrivateKey) *fedfencev1.Command {
		return signWithKey(p, &protocol.KeyAuthorization{Header: f.newHeader(p), Key: key.PublicKey()}, signer)
	}
	revokeGrant := func(name string, signer *protocol.PrivateKey) *fedfencev1.Command {
		return signWithKey(p, &protocol.Revocation{Header: f.newHeader(p), Study: fixtureStudyID, GrantPosition: f.positions[name]}, signer)
	}
	f.commitCommand("first", authorizeKey(first, nil))
	f.commitCommand("second", authorizeKey(second, first))
	f.commitCommand("by device", revokeGrant("regrant 0", deviceKey))
	f.commitCommand("by second", revokeGrant("", second))
	type fault struct {
		name     string
		command  *fedfencev1.Command
		expected string
	}
	faults := []fault{
		{"second", authorizeKey(second, second), "not authorized"},
		{"by second", revokeGrant("", stranger), "not authorized"},
		{"by device", revokeGrant("regrant 0", first), "not a device key"},
		{"by device", revokeGrant("regrant 0", nil), "signer_key is empty"},
		{"by device", revokeGrant("grant 0", deviceKey), fmt.Sprint("names position ", f.positions["grant 0"])},
		{"by second", revokeGrant("regrant 0", deviceKey), "not that of the active mandate"},
	}
	f.rotateKey("rotate 0", p)
	f.commitCommand("after rotation", revokeGrant("", nil))
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
	for _, test := range append(faults, fault{"after rotation", revokeGrant("", first), "not authorized in key generation 2"}) {
		leaves := f.alterLeaves(test.name, func(record *fedfencev1.Record) { record.Command = test.command })
		f.requireFault(f.forgeExport(leaves), f.positions[test.name], test.expected)
	}
}
