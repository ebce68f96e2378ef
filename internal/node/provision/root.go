package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func writeRootFile(path string) error {
	archiveKey, err := archivekey.GenerateKey()
	if err != nil {
		return err
	}
	return writeSecretFile(path, append(pki.GenerateRoot(), archiveKey.EncodePEM()...))
}

// installRoot gives cluster and directory their keys from the file at rootPath, or of a new one in directory if that is empty.
func installRoot(directory, rootPath string, cluster *protocol.Cluster) (*pki.Root, error) {
	if rootPath == "" {
		rootPath = GetRootPath(directory)
		if err := writeRootFile(rootPath); err != nil {
			return nil, err
		}
	}
	root, err := pki.LoadRoot(rootPath)
	if err != nil {
		return nil, err
	}
	archiveKey, err := archivekey.LoadPrivateKey(rootPath)
	if err != nil {
		return nil, err
	}
	cluster.RootKey = root.GetPublicKey()
	return root, writeSecretFile(getArchiveKeyPath(directory), archiveKey.DeriveWriterKey(cluster.ID).EncodePEM())
}

// copyArchiveKey does nothing in a cluster directory without a root.
func copyArchiveKey(directory, nodeName string) error {
	key, err := readOptionalFile(getArchiveKeyPath(directory))
	if key == nil {
		return err
	}
	return writeSecretFile(getArchiveKeyPath(GetNodePath(directory, nodeName)), key)
}

// listLocalNodes returns the names of those servers whose node directories were not moved to their machines.
func listLocalNodes(directory string, servers ...[]protocol.Server) (names []string) {
	for _, server := range slices.Concat(servers...) {
		if _, err := os.Stat(filepath.Join(GetNodePath(directory, server.Name), node.SettingsFileName)); !errors.Is(err, fs.ErrNotExist) {
			names = append(names, server.Name)
		}
	}
	return names
}

// saveStatement writes the next statement of cluster to directory, then the cluster file, which commits it, and then the nodes' copies.
func saveStatement(directory string, root *pki.Root, cluster *protocol.Cluster) error {
	statement, err := root.SignStatement(cluster)
	if err != nil {
		return err
	}
	// The committed statement must remain until the cluster file changes, and a node's statement of a successor always.
	prependStatement := func(path string) error {
		stored, readErr := readOptionalFile(path)
		return errors.Join(readErr, writeSecretFile(path, append(protocol.EncodeStatements(statement), stored...)))
	}
	if err := prependStatement(getStatementPath(directory)); err != nil {
		return err
	}
	if err := writeClusterFile(directory, cluster); err != nil {
		return err
	}
	for _, name := range listLocalNodes(directory, cluster.Ledgers, cluster.Gateways, cluster.Aggregators) {
		err = errors.Join(err, prependStatement(getStatementPath(GetNodePath(directory, name))))
	}
	return err
}

// LoadStatement returns the statement of the cluster file in directory, or nil if the root has signed none.
func LoadStatement(directory string, cluster *protocol.Cluster) ([]byte, error) {
	if cluster.Sequence == 0 {
		return nil, nil
	}
	data, err := os.ReadFile(getStatementPath(directory))
	if err != nil {
		return nil, err
	}
	for _, statement := range protocol.DecodeStatements(data) {
		if next, _ := cluster.ApplyStatement(statement); next == cluster {
			return statement, nil
		}
	}
	return nil, fmt.Errorf("%s has no statement with sequence %d: copy the file from a node's directory", getStatementPath(directory), cluster.Sequence)
}

// AddRoot gives the cluster of an earlier release a root that its certificate authority endorses, and does nothing if it has one.
// It creates the file at rootPath unless an interrupted call has. The caller must hold the lock of LockDirectory.
func AddRoot(directory, rootPath string) error {
	if cluster, err := protocol.LoadCluster(GetClusterPath(directory)); err != nil || len(cluster.RootKey) > 0 {
		return err
	}
	signer, cluster, err := loadIssuer(directory)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(rootPath); errors.Is(err, fs.ErrNotExist) {
		if err := writeRootFile(rootPath); err != nil {
			return err
		}
	}
	root, err := installRoot(directory, rootPath, cluster)
	if err != nil {
		return err
	}
	if cluster.RootEndorsement, err = signer.SignMessage(cluster.EncodeRootEndorsement()); err != nil {
		return err
	}
	for _, name := range listLocalNodes(directory, cluster.Ledgers, cluster.Gateways) {
		if err := copyArchiveKey(directory, name); err != nil {
			return err
		}
	}
	return saveStatement(directory, root, cluster)
}

// UpgradeDirectory adds the credentials and the root that a cluster directory of an earlier release lacks.
// It does nothing in a directory without a certificate authority.
func UpgradeDirectory(ctx context.Context, directory string) error {
	if _, _, err := loadIssuer(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	unlock, err := LockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer unlock()
	return cmp.Or(IssueMissingRoles(directory), AddRoot(directory, GetRootPath(directory)))
}
