package protocol

import (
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
	// CACertificate is the PEM certificate that signs every credential.
	CACertificate string `json:"ca_certificate"`
	// CheckpointKey verifies the ledger's checkpoints. It is a signed-note verifier key.
	CheckpointKey string `json:"checkpoint_key"`
	// RetiredCheckpointKeys preceded CheckpointKey, oldest first.
	RetiredCheckpointKeys []RetiredKey `json:"retired_checkpoint_keys,omitempty"`
	// RevokedNodes names the nodes whose certificates a client must refuse. The server list adds later ones.
	RevokedNodes []string `json:"revoked_nodes,omitempty"`
	// Ledgers serve the control API.
	Ledgers []Server `json:"ledgers"`
	// Gateways are ledger replicas that never vote. Patients' calls prefer them.
	Gateways []Server `json:"gateways,omitempty"`
	// Aggregators serve the device API.
	Aggregators []Server `json:"aggregators"`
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

// NewCertPool returns a pool that holds only the cluster's CA certificate.
func (c *Cluster) NewCertPool() (*x509.CertPool, error) {
	authority, err := c.ParseAuthority()
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	pool.AddCert(authority)
	return pool, nil
}

// TLS server names. Every ledger certificate has the first and every aggregator
// certificate the second, beside its host names. Clients that ask for them verify
// the server's role, and resume one TLS session at any server of that role.
const (
	LedgerServerName     = "ledger.fedfence.internal"
	AggregatorServerName = "aggregator.fedfence.internal"
)
