// Package provision creates and extends a cluster directory:
//
//	cluster.json          public description for clients
//	root.pem              root key and the archive's private key, until the operator moves it offline
//	archive-key.pem       the key with which ledgers write the archive
//	trust.pem             the root's latest statement, if there is one
//	ca.pem                certificate authority, with its key
//	certificates/         every issued certificate, without its key
//	credentials/ROLE.pem  one credential per client role
//	nodes/NAME/           one self-contained directory per node
//
// Everything except cluster.json is secret, and readable only by its owner.
package provision

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	publicFileMode      = 0o644
	secretFileMode      = 0o600
	secretDirectoryMode = 0o700
)

// GetClusterPath returns the path of the cluster file in a cluster directory.
func GetClusterPath(directory string) string { return filepath.Join(directory, node.ClusterFileName) }

// GetAuthorityPath returns the path of the certificate authority in a cluster directory.
func GetAuthorityPath(directory string) string { return filepath.Join(directory, "ca.pem") }

// GetRootPath returns the path at which a new root file is written in a cluster directory.
func GetRootPath(directory string) string { return filepath.Join(directory, "root.pem") }

func getArchiveKeyPath(directory string) string {
	return filepath.Join(directory, archivekey.WriterFileName)
}

func getStatementPath(directory string) string {
	return filepath.Join(directory, node.StatementFileName)
}

// readOptionalFile returns nil for a missing file.
func readOptionalFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// GetCredentialPath returns the path of a client role's credential in a cluster directory.
func GetCredentialPath(directory string, role pki.Role) string {
	return filepath.Join(directory, "credentials", string(role)+".pem")
}

// GetNodePath returns the path of a node directory in a cluster directory.
func GetNodePath(directory, name string) string { return filepath.Join(directory, "nodes", name) }

func writeClusterFile(directory string, cluster *protocol.Cluster) error {
	return jsonfile.WriteValue(GetClusterPath(directory), cluster, publicFileMode)
}

func writeSecretFile(path string, data []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path), secretDirectoryMode); err != nil {
		return err
	}
	return durable.WriteFile(path, data, secretFileMode)
}

// LockDirectory waits for the lock that a command holds from its read of the cluster file or a node's settings until it has replaced them.
func LockDirectory(ctx context.Context, directory string) (unlock func(), err error) {
	const lockTimeout = 2 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	return jsonfile.LockPath(ctx, GetClusterPath(directory))
}
