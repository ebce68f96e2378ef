package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	authorityValidityYears  = 30
	credentialValidityYears = 10
)

// validityStart is far in the past, so that a peer whose clock is behind still accepts a new certificate.
var validityStart = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// Authority is a cluster's certificate authority. Its holder can assume any role.
type Authority struct {
	keyPair tls.Certificate
}

// GenerateAuthority returns the PEM certificate and key of a new CA.
func GenerateAuthority(clusterID protocol.ClusterID) ([]byte, error) {
	return generateKeyPair(&x509.Certificate{
		// TLS libraries select an issuer by its name, so the authorities of a rotation need different ones.
		Subject:               pkix.Name{CommonName: "fedfence CA " + clusterID.String(), SerialNumber: rand.Text()[:8]},
		NotAfter:              time.Now().AddDate(authorityValidityYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
}

// LoadAuthority reads a file that holds the output of GenerateAuthority.
func LoadAuthority(path string) (*Authority, error) {
	keyPair, err := loadKeyPair(path)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	if !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("load certificate authority: %s does not hold a CA certificate", path)
	}
	return &Authority{keyPair: keyPair}, nil
}

// EncodeCertificate returns the CA's PEM certificate, without its key.
func (a *Authority) EncodeCertificate() string {
	return string(EncodeCertificate(a.keyPair.Leaf.Raw))
}

// GetDefaultExpiry returns the expiry of the credentials that a new cluster or node gets.
func GetDefaultExpiry() time.Time { return time.Now().AddDate(credentialValidityYears, 0, 0) }

// IssueCredential returns a new PEM credential. A node's credential is also a server
// certificate for its role's server name and for hosts, which are DNS names or IP
// addresses. Other roles ignore hosts.
func (a *Authority) IssueCredential(identity Identity, expiry time.Time, hosts ...string) ([]byte, error) {
	if err := identity.ValidateFields(); err != nil {
		return nil, err
	}
	if limit := a.keyPair.Leaf.NotAfter; !expiry.After(time.Now()) || expiry.After(limit) {
		return nil, fmt.Errorf("expiry is %s, expected a future time before the certificate authority expires, at %s",
			expiry.UTC().Format(time.RFC3339), limit.Format(time.RFC3339))
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name},
		NotAfter:    expiry,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, identity.buildURI())
	if serverName := identity.Role.GetServerName(); serverName != "" {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{serverName}
		for _, host := range hosts {
			if err := addHost(template, host); err != nil {
				return nil, err
			}
		}
	}
	return generateKeyPair(template, &a.keyPair)
}

// addHost refuses every host that could match another role's server name.
func addHost(template *x509.Certificate, host string) error {
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = append(template.IPAddresses, ip)
		return nil
	}
	name := strings.TrimSuffix(strings.ToLower(host), ".")
	if strings.Contains(name, "*") || name == protocol.LedgerServerName || name == protocol.AggregatorServerName {
		return fmt.Errorf("host %q is a wildcard or a reserved server name", host)
	}
	template.DNSNames = append(template.DNSNames, name)
	return nil
}

// generateKeyPair returns a PEM certificate and key. A nil issuer makes it self-signed.
func generateKeyPair(template *x509.Certificate, issuer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = validityStart
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	return append(EncodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), nil
}

// EncodeCertificate returns the PEM form of a DER certificate.
func EncodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// LoadCredential reads a file that holds the output of IssueCredential.
func LoadCredential(path string) (tls.Certificate, Identity, error) {
	keyPair, err := loadKeyPair(path)
	if err != nil {
		return tls.Certificate{}, Identity{}, fmt.Errorf("load credential: %w", err)
	}
	identity, ok := ParseIdentity(keyPair.Leaf)
	if !ok {
		return tls.Certificate{}, Identity{}, fmt.Errorf("load credential: the certificate in %s names no role", path)
	}
	return keyPair, identity, nil
}

// VerifyCredential returns an error unless cluster trusts the issuer of credential for its role.
// It leaves expiry to the TLS handshake, so the local clock does not matter.
func VerifyCredential(credential tls.Certificate, cluster *protocol.Cluster) error {
	roots, err := cluster.NewCertPool()
	if err != nil {
		return err
	}
	if identity, _ := ParseIdentity(credential.Leaf); slices.Contains(ClientRoles, identity.Role) {
		roots.AppendCertsFromPEM([]byte(cluster.StaffCACertificates))
	}
	options := x509.VerifyOptions{Roots: roots, CurrentTime: credential.Leaf.NotBefore, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := credential.Leaf.Verify(options); err != nil {
		return fmt.Errorf("credential of %s was not issued by cluster %s: %w", credential.Leaf.Subject.CommonName, cluster.ID, err)
	}
	return nil
}

func loadKeyPair(path string) (tls.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	keyPair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("parse %s: %w", path, err)
	}
	return keyPair, nil
}
