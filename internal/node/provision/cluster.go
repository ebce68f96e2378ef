package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/note"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxLedgerCount     = 7
	maxAggregatorCount = 1000
)

// CreateCluster writes a new cluster directory, which must be missing or empty,
// and calls bootstrap with the configuration of each ledger. It writes the cluster
// file last, so a directory that has one is complete. After an error the
// directory is empty. previousIDs are the clusters that a restored one replaces.
func CreateCluster(directory string, nodes []Node, bootstrap func(*node.Config) error, previousIDs ...protocol.ClusterID) (*protocol.Cluster, error) {
	if err := validateAddresses(nodes, nil); err != nil {
		return nil, err
	}
	counts := map[pki.Role]int{}
	for _, planned := range nodes {
		counts[planned.Role]++
	}
	if err := validateCounts(counts[pki.RoleLedger], counts[pki.RoleAggregator]); err != nil {
		return nil, err
	}
	if err := lockEmptyDirectory(directory); err != nil {
		return nil, err
	}
	cluster, err := writeCluster(directory, nodes, bootstrap, previousIDs)
	if err != nil {
		for _, path := range []string{GetClusterPath(directory), GetAuthorityPath(directory), getCertificateDirectory(directory), filepath.Dir(GetCredentialPath(directory, "")), GetNodePath(directory, "")} {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return nil, err
	}
	return cluster, nil
}

func validateCounts(ledgerCount, aggregatorCount int) error {
	if ledgerCount < 1 || ledgerCount > maxLedgerCount || ledgerCount%2 == 0 {
		return fmt.Errorf("ledger count is %d, expected an odd number from 1 to %d (3 tolerates one failure, 5 tolerates two)", ledgerCount, maxLedgerCount)
	}
	if aggregatorCount < 1 || aggregatorCount > maxAggregatorCount {
		return fmt.Errorf("aggregator count is %d, expected 1 to %d", aggregatorCount, maxAggregatorCount)
	}
	return nil
}

// lockEmptyDirectory creates the nodes directory, which only one concurrent caller can do.
func lockEmptyDirectory(directory string) error {
	names, err := durable.ListNames(directory)
	if err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	if len(names) > 0 {
		return fmt.Errorf("cluster directory %s is not empty, and is never overwritten: choose another with --cluster", directory)
	}
	if err := durable.MkdirAll(directory, secretDirectoryMode); err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	return os.Mkdir(GetNodePath(directory, ""), secretDirectoryMode)
}

func writeCluster(directory string, nodes []Node, bootstrap func(*node.Config) error, previousIDs []protocol.ClusterID) (*protocol.Cluster, error) {
	cluster := &protocol.Cluster{FormatVersion: protocol.ClusterFormatVersion, ID: protocol.NewID(), PreviousIDs: previousIDs}
	signer, err := writeCredentials(directory, cluster.ID)
	if err != nil {
		return nil, err
	}
	cluster.CACertificate = signer.EncodeCertificate()
	signingKey, verifierKey, err := note.GenerateKey(rand.Reader, "fedfence/"+cluster.ID.String())
	if err != nil {
		return nil, fmt.Errorf("generate checkpoint key: %w", err)
	}
	cluster.CheckpointKey = verifierKey
	settings := map[pki.Role]node.Settings{
		pki.RoleLedger:     {FormatVersion: node.SettingsFormatVersion, Secret: generateSecret(), CheckpointSigningKey: signingKey},
		pki.RoleAggregator: {FormatVersion: node.SettingsFormatVersion, Secret: generateSecret()},
	}
	names := make([]string, len(nodes))
	for index, planned := range nodes {
		names[index] = appendServer(directory, cluster, planned)
	}
	for index, planned := range nodes {
		if err := writeNode(directory, names[index], planned, settings[planned.Role], signer, cluster); err != nil {
			return nil, err
		}
	}
	for _, server := range cluster.Ledgers {
		config, err := node.LoadConfig(GetNodePath(directory, server.Name))
		if err != nil {
			return nil, err
		}
		if err := bootstrap(config); err != nil {
			return nil, fmt.Errorf("bootstrap %s: %w", server.Name, err)
		}
	}
	return cluster, writeClusterFile(directory, cluster)
}

// writeCredentials writes a new certificate authority and a credential for each client role.
func writeCredentials(directory string, clusterID protocol.ClusterID) (issuer, error) {
	encodedAuthority, err := pki.GenerateAuthority(clusterID)
	if err != nil {
		return issuer{}, err
	}
	if err := writeSecretFile(GetAuthorityPath(directory), encodedAuthority); err != nil {
		return issuer{}, err
	}
	authority, err := pki.LoadAuthority(GetAuthorityPath(directory))
	if err != nil {
		return issuer{}, err
	}
	signer := issuer{authority, directory}
	for _, role := range pki.ClientRoles {
		if err := signer.writeDefaultCredential(role); err != nil {
			return issuer{}, err
		}
	}
	return signer, nil
}

func generateSecret() []byte {
	secret := make([]byte, node.SecretSize)
	rand.Read(secret)
	return secret
}
