package protocol

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
)

// ClusterFormatVersion is the version of the cluster file that this package reads.
const ClusterFormatVersion = 1

// Cluster is the public description of an exchange: all that a client needs to
// reach and authenticate its servers. "fedfence init" writes it to cluster.json.
type Cluster struct {
	FormatVersion int       `json:"format_version"`
	ID            ClusterID `json:"id"`
	// PreviousIDs are the clusters that this one replaces through restores from
	// backups. The first is the one that began the ledger.
	PreviousIDs []ClusterID `json:"previous_ids,omitempty"`
	// LogComplete reports that the restore that created this cluster lost no acknowledged write.
	LogComplete bool `json:"log_complete,omitempty"`
	// Predecessors have the IDs and checkpoint keys of restored clusters, and verify their receipts.
	Predecessors []Cluster `json:"predecessors,omitempty"`
	// RootKey is the offline key that signs statements. A cluster file of an earlier release has none.
	RootKey ed25519.PublicKey `json:"root_key,omitempty"`
	// RootEndorsement is the signature of EncodeRootEndorsement by the certificate authority of such a file.
	RootEndorsement []byte `json:"root_endorsement,omitempty"`
	// Sequence is that of the latest statement that this description includes, or 0.
	Sequence uint64 `json:"sequence,omitempty"`
	// CACertificate is the PEM certificate that signs credentials. During a rotation, the previous one follows it.
	CACertificate string `json:"ca_certificate,omitempty"`
	// StaffCACertificates are authorities of predecessors. They are valid for people's credentials, and for no node's.
	StaffCACertificates string `json:"staff_ca_certificates,omitempty"`
	// CheckpointKey verifies the ledger's checkpoints. It is a signed-note verifier key.
	CheckpointKey string `json:"checkpoint_key"`
	// RetiredCheckpointKeys preceded CheckpointKey, oldest first.
	RetiredCheckpointKeys []RetiredKey `json:"retired_checkpoint_keys,omitempty"`
	// RevokedNodes names the nodes whose certificates a client must refuse. The server list adds later ones.
	RevokedNodes []string `json:"revoked_nodes,omitempty"`
	// Witness is nil unless another organization cosigns the checkpoints.
	Witness *Witness `json:"witness,omitempty"`
	// Ledgers serve the control API.
	Ledgers []Server `json:"ledgers,omitempty"`
	// Gateways are ledger replicas that never vote. Patients' calls prefer them.
	Gateways []Server `json:"gateways,omitempty"`
	// Aggregators serve the device API.
	Aggregators []Server `json:"aggregators,omitempty"`
}

// RetiredKey is a checkpoint key that a rotation replaced. It signed no tree above MaxTreeSize.
type RetiredKey struct {
	Key         string `json:"key"`
	MaxTreeSize uint64 `json:"max_tree_size"`
}

// Server is a node and the host:port on which it serves clients.
type Server struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Site names the server's data center or city. It is empty in a cluster with one site.
	Site string `json:"site,omitempty"`
}

// LoadCluster reads a cluster file.
func LoadCluster(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	return ParseCluster(data, path)
}

// ParseCluster is LoadCluster for the content of a file. Its errors name path.
func ParseCluster(data []byte, path string) (*Cluster, error) {
	cluster := new(Cluster)
	if err := json.Unmarshal(data, cluster); err != nil {
		return nil, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if cluster.FormatVersion != ClusterFormatVersion {
		return nil, fmt.Errorf("cluster file %s has format_version %d, expected %d", path, cluster.FormatVersion, ClusterFormatVersion)
	}
	if len(cluster.Ledgers) == 0 || len(cluster.Aggregators) == 0 {
		return nil, fmt.Errorf("cluster file %s lists %d ledgers and %d aggregators, expected at least one of each",
			path, len(cluster.Ledgers), len(cluster.Aggregators))
	}
	return cluster, nil
}

// GetExchangeID returns the ID of the cluster that began the ledger. No restore changes it.
func (c *Cluster) GetExchangeID() ClusterID {
	if len(c.PreviousIDs) > 0 {
		return c.PreviousIDs[0]
	}
	return c.ID
}

// NewCertPool returns a pool that holds only the certificates of CACertificate.
func (c *Cluster) NewCertPool() (*x509.CertPool, error) {
	if _, err := c.ParseAuthorities(); err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(c.CACertificate))
	return pool, nil
}

// TLS server names. Every ledger certificate has the first and every aggregator
// certificate the second, beside its host names. Clients that ask for them verify
// the server's role, and resume one TLS session at any server of that role.
const (
	LedgerServerName     = "ledger.fedfence.internal"
	AggregatorServerName = "aggregator.fedfence.internal"
)
