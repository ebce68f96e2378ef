package provision

import (
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The functions of this file are safe to repeat after an interruption. Their callers must have read cluster under the lock of LockDirectory.

// AddAuthority makes a new certificate authority the issuer of cluster, and keeps the previous one trusted. It adds none while two are.
func AddAuthority(directory string, root *pki.Root, cluster *protocol.Cluster) error {
	nextPath := filepath.Join(directory, "ca-next.pem")
	authorities, err := cluster.ParseAuthorities()
	if err != nil {
		return err
	}
	if len(authorities) == 1 {
		encoded, err := pki.GenerateAuthority(cluster.ID)
		if err != nil {
			return err
		}
		if err := writeSecretFile(nextPath, encoded); err != nil {
			return err
		}
		next, err := pki.LoadAuthority(nextPath)
		if err != nil {
			return err
		}
		cluster.CACertificate = next.EncodeCertificate() + cluster.CACertificate
		if err := saveStatement(directory, root, cluster); err != nil {
			return err
		}
	}
	// The previous key remains until the cluster file lists the next. It may be a link to another file system.
	encoded, err := readOptionalFile(nextPath)
	if encoded == nil {
		return err
	}
	if err := writeSecretFile(jsonfile.ResolvePath(GetAuthorityPath(directory)), encoded); err != nil {
		return err
	}
	return os.Remove(nextPath)
}

// KeepNewestAuthority returns a copy of cluster that trusts only the authority that issues new credentials.
func KeepNewestAuthority(cluster *protocol.Cluster) (*protocol.Cluster, error) {
	authority, err := cluster.ParseAuthority()
	if err != nil {
		return nil, err
	}
	reduced := *cluster
	reduced.CACertificate, reduced.StaffCACertificates = string(pki.EncodeCertificate(authority.Raw)), ""
	return &reduced, nil
}

// RetireAuthorities ends the trust in all authorities of cluster but the newest.
func RetireAuthorities(directory string, root *pki.Root, cluster *protocol.Cluster) error {
	reduced, err := KeepNewestAuthority(cluster)
	if err != nil || reduced.CACertificate == cluster.CACertificate+cluster.StaffCACertificates {
		return err
	}
	*cluster = *reduced
	return saveStatement(directory, root, cluster)
}

// RenewNodeCredentials gives each node directory in directory a credential of the newest authority.
func RenewNodeCredentials(directory string, cluster *protocol.Cluster) error {
	newest, err := KeepNewestAuthority(cluster)
	if err != nil {
		return err
	}
	for _, name := range listLocalNodes(directory, cluster.Ledgers, cluster.Gateways, cluster.Aggregators) {
		path := filepath.Join(GetNodePath(directory, name), node.CredentialFileName)
		credential, _, err := pki.LoadCredential(path)
		if err == nil && pki.VerifyCredential(credential, newest) != nil {
			_, err = RenewCredential(directory, path, pki.GetDefaultExpiry())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
