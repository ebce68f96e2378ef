package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	rootBlockType = "FEDFENCE ROOT KEY"
	// maxStatementAggregatorCount keeps a statement within the size that TLS libraries allow a certificate. The server list has the others.
	maxStatementAggregatorCount = 64
)

// Root is the offline key of an exchange. Its holder can direct every client to other servers.
type Root struct{ key ed25519.PrivateKey }

// GenerateRoot returns a new key as a PEM block.
func GenerateRoot() []byte {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return pem.EncodeToMemory(&pem.Block{Type: rootBlockType, Bytes: seed})
}

// LoadRoot reads a file that has the output of GenerateRoot among its PEM blocks.
func LoadRoot(path string) (*Root, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load the offline root key, which --root names: %w", err)
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == rootBlockType && len(block.Bytes) == ed25519.SeedSize {
			return &Root{ed25519.NewKeyFromSeed(block.Bytes)}, nil
		}
	}
	return nil, fmt.Errorf("%s has no intact PEM block %q", path, rootBlockType)
}

// GetPublicKey returns the value of Cluster.RootKey.
func (r *Root) GetPublicKey() ed25519.PublicKey { return r.key.Public().(ed25519.PublicKey) }

// CheckCluster returns an error unless r is the root of cluster.
func (r *Root) CheckCluster(cluster *protocol.Cluster) error {
	if !r.GetPublicKey().Equal(cluster.RootKey) {
		return fmt.Errorf("the key in --root is not the root key of cluster %v", cluster.ID)
	}
	return nil
}

// SignMessage returns a signature for Cluster.VerifyRootSignature. The message must begin with a domain tag.
func (r *Root) SignMessage(message []byte) []byte { return ed25519.Sign(r.key, message) }

// SignStatement advances the sequence number of cluster, and returns its statement.
// The number is at least the Unix time in milliseconds, so that it also orders two restores of one backup.
func (r *Root) SignStatement(cluster *protocol.Cluster) ([]byte, error) {
	if err := r.CheckCluster(cluster); err != nil {
		return nil, err
	}
	cluster.Sequence = max(cluster.Sequence+1, uint64(time.Now().UnixMilli()))
	signed := *cluster
	signed.Aggregators = signed.Aggregators[:min(len(signed.Aggregators), maxStatementAggregatorCount)]
	content, err := json.Marshal(signed)
	return append(r.SignMessage(append([]byte(protocol.StatementDomain), content...)), content...), err
}
