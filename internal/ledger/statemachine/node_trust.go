package statemachine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	ledgerRole, aggregatorRole = "ledger", "aggregator"
	// maxRotationBytes admits about 7,000 certificates.
	maxRotationBytes = 1 << 20
)

func validateRotateSecret(rotation *fedfencev1.RotateSecret) error {
	switch role, hasCertificate := rotation.GetRole(), len(rotation.GetCheckpointCertificate()) > 0; {
	case role != ledgerRole && role != aggregatorRole:
		return fmt.Errorf("role is %.40q, expected %s or %s", role, ledgerRole, aggregatorRole)
	case hasCertificate != (role == ledgerRole):
		return errors.New("checkpoint_certificate must be set for the ledger role, and only for that")
	case len(rotation.SealedSecrets) == 0:
		return errors.New("sealed_secrets is empty, so no node would have the secret")
	case rotation.Revocation != nil:
		return protocol.ValidateText("revocation.name", rotation.Revocation.Name, 1, maxActorBytes)
	}
	return nil
}

// IsNodeRevoked reports whether a record since the last restore has revoked the named node.
func (s State) IsNodeRevoked(name string) bool {
	return slices.ContainsFunc(s.NodeTrust.GetRevocations(), func(revocation *fedfencev1.NodeRevocation) bool { return revocation.Name == name })
}

// GetLedgerSecretGeneration returns the number of rotations of the ledger's secret since the last restore.
func (s State) GetLedgerSecretGeneration() uint32 { return s.getSecretGeneration(ledgerRole) }

func (s State) getSecretGeneration(role string) (generation uint32) {
	for _, last := range s.NodeTrust.GetRotations() {
		if last.Role == role {
			generation = last.Generation
		}
	}
	return generation
}

// checkNodeTrust checks a rotation, and orders a coordinator's command against its revocation.
func (r rules) checkNodeTrust(c *command) *fedfencev1.Rejection {
	switch kind := c.Kind.(type) {
	case *fedfencev1.Command_RotateSecret:
		return r.checkRotateSecret(kind.RotateSecret)
	case *fedfencev1.Command_AcquireEpoch, *fedfencev1.Command_OpenRound, *fedfencev1.Command_Publish, *fedfencev1.Command_AbortRound:
		if r.IsNodeRevoked(c.Actor) {
			return newRejection(reasonCredentialRevoked, "node %s is revoked", c.Actor)
		}
	}
	return nil
}

func (r rules) checkRotateSecret(rotation *fedfencev1.RotateSecret) *fedfencev1.Rejection {
	expectedGeneration, revokedName := r.getSecretGeneration(rotation.Role)+1, rotation.GetRevocation().GetName()
	if rotation.Generation != expectedGeneration {
		return newRejection(reasonAlreadyExists, "rotation is to generation %d, but the next one is %d", rotation.Generation, expectedGeneration)
	}
	for _, sealed := range rotation.SealedSecrets {
		if sealed.GetNodeName() == revokedName || r.IsNodeRevoked(sealed.GetNodeName()) {
			return newRejection(reasonInvalidArgument, "the secret is encrypted to node %.80q, which is revoked", sealed.GetNodeName())
		}
	}
	// Only a removal checks that a majority remains.
	if slices.ContainsFunc(r.Membership.Members, func(member *fedfencev1.Member) bool { return member.Voter && member.Name == revokedName }) &&
		revokedName != "" {
		return newRejection(reasonInvalidArgument, "%s is a voter: remove it from the members first", revokedName)
	}
	return nil
}

func (t *transaction) rotateSecret(rotation *fedfencev1.RotateSecret) {
	trust := new(fedfencev1.NodeTrust)
	proto.Merge(trust, t.NodeTrust)
	trust.Position = t.Position
	trust.Rotations = slices.DeleteFunc(trust.Rotations, func(last *fedfencev1.RotateSecret) bool { return last.Role == rotation.Role })
	trust.Rotations = append(trust.Rotations, rotation)
	if rotation.Revocation != nil {
		trust.Revocations = append(trust.Revocations, rotation.Revocation)
	}
	if rotation.Role == ledgerRole {
		key := &fedfencev1.CheckpointKey{Position: t.Position, Certificate: rotation.CheckpointCertificate}
		trust.CheckpointKeys = append(trust.CheckpointKeys, key)
	}
	t.NodeTrust = trust
	t.setMessage(schema.NodeTrustTable.NewKey(), trust)
}

// resetNodeTrust follows a restore, whose cluster has a new certificate authority, new secrets and the first node names again.
func (t *transaction) resetNodeTrust() {
	t.NodeTrust = nil
	t.deleteRow(schema.NodeTrustTable.NewKey())
}

func loadNodeTrust(reader pebble.Reader) (*fedfencev1.NodeTrust, error) {
	trust := new(fedfencev1.NodeTrust)
	err := schema.ReadRow(reader, schema.NodeTrustTable.NewKey(), func(value []byte) error { return schema.ParseMessage(schema.NodeTrustTable, value, trust) })
	if errors.Is(err, schema.ErrNotFound) {
		return nil, nil
	}
	return trust, err
}
