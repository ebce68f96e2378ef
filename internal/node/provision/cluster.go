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
// directory is empty.
func CreateCluster(directory string, nodes []Node, bootstrap func(*node.Config) error) (*protocol.Cluster, error) {
	cluster := new(protocol.Cluster)
	if err := fillEmptyDirectory(directory, nodes, cluster, func() error {
		if _, err := installRoot(directory, "", cluster); err != nil {
			return err
		}
		return writeCluster(directory, nodes, bootstrap, cluster)
	}); err != nil {
		return nil, err
	}
	return cluster, nil
}

// fillEmptyDirectory calls write, and then writes cluster as the cluster file. After an error it removes all files.
func fillEmptyDirectory(directory string, nodes []Node, cluster *protocol.Cluster, write func() error) error {
	if err := ValidateNodes(nodes); err != nil {
		return err
	}
	if err := lockEmptyDirectory(directory); err != nil {
		return err
	}
	cluster.FormatVersion, cluster.ID = protocol.ClusterFormatVersion, protocol.NewID()
	err := write()
	if err == nil {
		err = writeClusterFile(directory, cluster)
	}
	if err != nil {
		for _, path := range []string{
			GetClusterPath(directory), GetRootPath(directory), getArchiveKeyPath(directory), getStatementPath(directory), GetAuthorityPath(directory),
			getCertificateDirectory(directory), filepath.Dir(GetCredentialPath(directory, "")), GetNodePath(directory, ""),
		} {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return err
	}
	return nil
}

// ValidateNodes returns an error unless nodes can form a new cluster.
func ValidateNodes(nodes []Node) error {
	if err := validateAddresses(nodes, nil); err != nil {
		return err
	}
	var ledgers []protocol.Server
	for _, planned := range nodes {
		if planned.Role == pki.RoleLedger {
			ledgers = append(ledgers, protocol.Server{Address: planned.Address})
		}
	}
	if err := validateCounts(len(ledgers), len(nodes)-len(ledgers)); err != nil {
		return err
	}
	// Each copy of a single voter's directory is a majority, and installing it on another machine makes a copy.
	if len(ledgers) == 1 && !node.AreOnLoopback(ledgers) {
		return fmt.Errorf("the only ledger has the address %s, but a single voter must be on loopback: name at least 3 ledgers", ledgers[0].Address)
	}
	return nil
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
	return durable.Mkdir(GetNodePath(directory, ""), secretDirectoryMode)
}

func writeCluster(directory string, nodes []Node, bootstrap func(*node.Config) error, cluster *protocol.Cluster) error {
	signer, err := writeCredentials(directory, cluster.ID)
	if err != nil {
		return err
	}
	cluster.CACertificate = signer.EncodeCertificate()
	signingKey, verifierKey, err := note.GenerateKey(rand.Reader, "fedfence/"+cluster.ID.String())
	if err != nil {
		return fmt.Errorf("generate checkpoint key: %w", err)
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
			return err
		}
	}
	for _, server := range cluster.Ledgers {
		config, err := node.LoadConfig(GetNodePath(directory, server.Name))
		if err != nil {
			return err
		}
		if err := bootstrap(config); err != nil {
			return fmt.Errorf("bootstrap %s: %w", server.Name, err)
		}
	}
	return nil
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
	signer := issuer{Authority: authority, directory: directory}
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
