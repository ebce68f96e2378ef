package provision

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Certificate is the public part of an issued credential.
type Certificate struct {
	pki.Identity
	*x509.Certificate
}

// FormatSerialNumber returns the serial number in hexadecimal.
func (c Certificate) FormatSerialNumber() string { return fmt.Sprintf("%x", c.SerialNumber.Bytes()) }

func getCertificateDirectory(directory string) string {
	return filepath.Join(directory, "certificates")
}

func parseCertificate(data []byte) (Certificate, error) {
	block, _ := pem.Decode(data)
	if block == nil {
		return Certificate{}, errors.New("no PEM certificate")
	}
	parsed, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Certificate{}, err
	}
	identity, _ := pki.ParseIdentity(parsed)
	return Certificate{identity, parsed}, identity.ValidateFields()
}

func recordCertificate(directory string, certificate Certificate) error {
	return writeSecretFile(filepath.Join(getCertificateDirectory(directory), certificate.FormatSerialNumber()+".pem"), pki.EncodeCertificate(certificate.Raw))
}

// issuer signs credentials, and records each certificate in a cluster directory.
type issuer struct {
	*pki.Authority
	directory string
	// cluster is the committed cluster file, or nil while it is being created.
	cluster *protocol.Cluster
}

func loadIssuer(directory string) (issuer, *protocol.Cluster, error) {
	cluster, err := protocol.LoadCluster(GetClusterPath(directory))
	if err != nil {
		return issuer{}, nil, err
	}
	authority, err := pki.LoadAuthority(GetAuthorityPath(directory))
	if err == nil && !strings.HasPrefix(cluster.CACertificate, authority.EncodeCertificate()) {
		err = fmt.Errorf("%s is not the certificate authority of cluster %s: if 'fedfence authority rotate' was interrupted, run it again", GetAuthorityPath(directory), cluster.ID)
	}
	return issuer{authority, directory, cluster}, cluster, err
}

// writeCredential records the certificate first, so that every credential that exists can be revoked.
func (i issuer) writeCredential(path string, identity pki.Identity, expiry time.Time, hosts ...string) (Certificate, error) {
	credential, err := i.IssueCredential(identity, expiry, hosts...)
	if err != nil {
		return Certificate{}, err
	}
	certificate, err := parseCertificate(credential)
	if err != nil {
		return Certificate{}, err
	}
	if err := recordCertificate(i.directory, certificate); err != nil {
		return Certificate{}, err
	}
	if identity.Role.GetServerName() != "" {
		previous, previousErr := readOptionalFile(path)
		// The node may not know the issuer yet.
		statement, statementErr := LoadStatement(i.directory, cmp.Or(i.cluster, new(protocol.Cluster)))
		if err := errors.Join(previousErr, statementErr); err != nil {
			return Certificate{}, err
		}
		credential = slices.Concat(credential, pki.EncodePreviousKeys(previous), protocol.EncodeStatements(statement))
	}
	return certificate, writeSecretFile(path, credential)
}

// IssueCredential writes a credential of a client role to path, which must not exist.
func IssueCredential(directory, path string, identity pki.Identity, expiry time.Time) (Certificate, error) {
	if !slices.Contains(pki.ClientRoles, identity.Role) {
		return Certificate{}, fmt.Errorf("role is %q, expected one of %v; 'fedfence init add' creates a node", identity.Role, pki.ClientRoles)
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return Certificate{}, cmp.Or(err, fmt.Errorf("%s exists, and is never overwritten: name another file, or use 'fedfence credential renew'", path))
	}
	signer, _, err := loadIssuer(directory)
	if err != nil {
		return Certificate{}, err
	}
	return signer.writeCredential(path, identity, expiry)
}

// RenewCredential atomically replaces the credential at path, which may have
// expired, by one with a new key for the same holder and hosts.
func RenewCredential(directory, path string, expiry time.Time) (Certificate, error) {
	signer, cluster, err := loadIssuer(directory)
	if err != nil {
		return Certificate{}, err
	}
	// Replacing a symbolic link would leave its target unchanged.
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return Certificate{}, err
	}
	current, identity, err := pki.LoadCredential(path)
	if err != nil {
		return Certificate{}, err
	}
	if err := pki.VerifyCredential(current, cluster); err != nil {
		return Certificate{}, err
	}
	hosts := slices.DeleteFunc(current.Leaf.DNSNames, func(name string) bool { return name == identity.Role.GetServerName() })
	for _, address := range current.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return signer.writeCredential(path, identity, expiry, hosts...)
}

// ListCertificates returns every certificate that a cluster directory has issued, by holder and expiry.
func ListCertificates(directory string) ([]Certificate, error) {
	entries, err := os.ReadDir(getCertificateDirectory(directory))
	if err != nil {
		return nil, fmt.Errorf("list issued certificates, which only the directory with %s has: %w", GetAuthorityPath(""), err)
	}
	var certificates []Certificate
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".pem" {
			continue
		}
		path := filepath.Join(getCertificateDirectory(directory), entry.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		certificate, err := parseCertificate(data)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
		certificates = append(certificates, certificate)
	}
	slices.SortFunc(certificates, func(a, b Certificate) int {
		return cmp.Or(strings.Compare(a.String(), b.String()), a.NotAfter.Compare(b.NotAfter))
	})
	return certificates, nil
}

// IssueMissingRoles writes the default credential of each client role that a cluster directory has never issued,
// because an earlier release created it. It does nothing in a directory without a certificate authority.
func IssueMissingRoles(directory string) error {
	signer, _, err := loadIssuer(directory)
	var certificates []Certificate
	if err == nil {
		certificates, err = ListCertificates(directory)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, role := range pki.ClientRoles {
		if err == nil && !slices.ContainsFunc(certificates, func(certificate Certificate) bool { return certificate.Role == role }) {
			err = signer.writeDefaultCredential(role)
		}
	}
	return err
}

func (i issuer) writeDefaultCredential(role pki.Role) error {
	_, err := i.writeCredential(GetCredentialPath(i.directory, role), pki.Identity{Role: role, Name: string(role)}, pki.GetDefaultExpiry())
	return err
}
