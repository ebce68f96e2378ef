package protocol

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

// NodeRevocation is the certificate authority's statement that no certificate of a node is to be trusted again.
// No server can forge one, so a client may accept it from any source.
type NodeRevocation struct {
	Name string
	// Signature is an ASN.1 ECDSA signature of the SHA-256 of SignedBytes.
	Signature []byte
}

// SignedBytes returns the message that the certificate authority signs.
func (r NodeRevocation) SignedBytes(cluster ClusterID) []byte {
	return fmt.Appendf(nil, "fedfence/node-revocation/1 %v %s", cluster, r.Name)
}

// ParseAuthority returns the certificate of the authority that issues the cluster's new credentials.
func (c *Cluster) ParseAuthority() (*x509.Certificate, error) {
	authorities, err := c.ParseAuthorities()
	if err != nil {
		return nil, err
	}
	return authorities[0], nil
}

// ParseAuthorities returns the certificates of CACertificate: one, or two during a rotation.
func (c *Cluster) ParseAuthorities() (authorities []*x509.Certificate, err error) {
	for block, rest := pem.Decode([]byte(c.CACertificate)); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		authorities = append(authorities, authority)
	}
	if len(authorities) == 0 {
		return nil, errors.New("ca_certificate in the cluster file is not a PEM certificate")
	}
	return authorities, nil
}

// VerifyAuthoritySignature returns an error unless one of the cluster's certificate authorities signed message.
func (c *Cluster) VerifyAuthoritySignature(message, signature []byte) error {
	authorities, err := c.ParseAuthorities()
	for _, authority := range authorities {
		if err = authority.CheckSignature(x509.ECDSAWithSHA256, message, signature); err == nil {
			break
		}
	}
	return err
}

// RevokeNode moves name from the servers to RevokedNodes.
func (c *Cluster) RevokeNode(name string) {
	c.Ledgers, c.Gateways, c.Aggregators = omitServers(c.Ledgers, name), omitServers(c.Gateways, name), omitServers(c.Aggregators, name)
	if !slices.Contains(c.RevokedNodes, name) {
		c.RevokedNodes = append(slices.Clip(c.RevokedNodes), name)
	}
}

// OmitServers returns a copy of the list without the named servers.
func (l ServerList) OmitServers(names ...string) ServerList {
	l.Ledgers, l.Aggregators = omitServers(l.Ledgers, names...), omitServers(l.Aggregators, names...)
	return l
}

func omitServers(servers []Server, names ...string) []Server {
	return slices.DeleteFunc(slices.Clone(servers), func(server Server) bool { return slices.Contains(names, server.Name) })
}

// CheckNodeCertificate returns an error if chain, which a handshake has verified, is that of a node in revokedNames.
func CheckNodeCertificate(chain []*x509.Certificate, revokedNames []string) error {
	// A person may have a node's name, but has no host name.
	if len(chain) > 0 && len(chain[0].DNSNames) > 0 && slices.Contains(revokedNames, chain[0].Subject.CommonName) {
		return fmt.Errorf("the credential of node %s is revoked", chain[0].Subject.CommonName)
	}
	return nil
}
