package protocol

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

// A statement is the root key's Ed25519 signature, followed by the JSON of a Cluster.
const (
	// StatementDomain precedes the JSON in the signed message.
	StatementDomain = "fedfence/cluster-statement/1 "
	// StatementServerName is the TLS server name under which every node presents its latest statement.
	StatementServerName = "statement.fedfence.internal"

	statementBlockType = "FEDFENCE STATEMENT"
)

// ErrOutdatedStatement reports an authentic statement that precedes the description.
var ErrOutdatedStatement = errors.New("the statement is outdated")

// EncodeRootEndorsement returns the message with which a certificate authority introduces RootKey.
func (c *Cluster) EncodeRootEndorsement() []byte {
	return fmt.Appendf(nil, "fedfence/root-endorsement/1 %v %x", c.GetExchangeID(), []byte(c.RootKey))
}

// VerifyRootSignature returns an error unless RootKey signed message.
func (c *Cluster) VerifyRootSignature(message, signature []byte) error {
	if len(c.RootKey) != ed25519.PublicKeySize || !ed25519.Verify(c.RootKey, message, signature) {
		return fmt.Errorf("the signature is not by the root key of cluster %v", c.ID)
	}
	return nil
}

// ApplyStatement returns the description that follows c, or c itself if it already includes statement.
// A successor brings its own servers. The same cluster keeps those of c, which may be proxies.
func (c *Cluster) ApplyStatement(statement []byte) (*Cluster, error) {
	next, err := c.verifyStatement(statement)
	switch {
	case err != nil:
		return nil, fmt.Errorf("verify statement: %w", err)
	case slices.Contains(next.PreviousIDs, c.ID):
		// A restore may not know its predecessor's last sequence number.
	case next.ID == c.ID && next.Sequence == c.Sequence:
		return c, nil
	case next.Sequence <= c.Sequence || slices.Contains(c.PreviousIDs, next.ID):
		return nil, ErrOutdatedStatement
	case next.ID == c.ID:
		next.LogComplete = next.LogComplete && len(c.PreviousIDs) <= len(next.PreviousIDs)
		next.Ledgers, next.Gateways, next.Aggregators = c.Ledgers, c.Gateways, c.Aggregators
		next.RevokedNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.RevokedNodes, c.RevokedNodes))))
		if len(c.RetiredCheckpointKeys) > len(next.RetiredCheckpointKeys) {
			next.CheckpointKey, next.RetiredCheckpointKeys = c.CheckpointKey, c.RetiredCheckpointKeys
		}
	default:
		// Both were restored from one cluster, and the later restore did not name the earlier one.
		next.PreviousIDs, next.LogComplete = append(next.PreviousIDs, c.ID), false
	}
	// No statement names a cluster that the default case has added, but the client may have stored writes for it.
	laterID := c.ID
	for _, id := range slices.Backward(c.PreviousIDs) {
		if lineage := append(slices.Clip(next.PreviousIDs), next.ID); !slices.Contains(lineage, id) {
			next.PreviousIDs = slices.Insert(next.PreviousIDs, slices.Index(lineage, laterID), id)
		}
		laterID = id
	}
	return next, nil
}

// ParseStatement returns the description in statement, without verifying its signature.
func ParseStatement(statement []byte) (*Cluster, error) {
	if len(statement) < ed25519.SignatureSize {
		return nil, fmt.Errorf("length is %d bytes, expected at least %d", len(statement), ed25519.SignatureSize)
	}
	return ParseCluster(statement[ed25519.SignatureSize:], "in the statement")
}

func (c *Cluster) verifyStatement(statement []byte) (*Cluster, error) {
	next, err := ParseStatement(statement)
	switch {
	case err != nil:
		return nil, err
	case next.GetExchangeID() != c.GetExchangeID():
		return nil, fmt.Errorf("exchange ID is %v, expected %v", next.GetExchangeID(), c.GetExchangeID())
	case len(c.RootKey) > 0 && !c.RootKey.Equal(next.RootKey):
		return nil, errors.New("root_key differs from that of the cluster file")
	case len(c.RootKey) == 0 && c.VerifyAuthoritySignature(next.EncodeRootEndorsement(), next.RootEndorsement) != nil:
		return nil, errors.New("root_endorsement is not by the certificate authority of the cluster file")
	}
	signature, content := statement[:ed25519.SignatureSize], statement[ed25519.SignatureSize:]
	return next, next.VerifyRootSignature(append([]byte(StatementDomain), content...), signature)
}

// EncodeStatements returns the stored form of the statements that are not empty: one PEM block each.
func EncodeStatements(statements ...[]byte) (encoded []byte) {
	for _, statement := range statements {
		if len(statement) > 0 {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: statementBlockType, Bytes: statement})...)
		}
	}
	return encoded
}

// DecodeStatements returns the unverified statements among the PEM blocks of data.
func DecodeStatements(data []byte) (statements [][]byte) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == statementBlockType {
			statements = append(statements, block.Bytes)
		}
	}
	return statements
}
