package transport

import (
	"crypto/tls"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// revokedNodes is an immutable set that only grows, so that no server can make a client trust a node again.
type revokedNodes struct {
	// names includes those of the cluster file.
	names []string
	// learned are the verified entries of server lists.
	learned []protocol.NodeRevocation
}

// addRevocations returns the set with those of revocations that the certificate authority of cluster signed.
func (r revokedNodes) addRevocations(cluster *protocol.Cluster, revocations []protocol.NodeRevocation) revokedNodes {
	for _, revocation := range revocations {
		if !slices.Contains(r.names, revocation.Name) && cluster.VerifyAuthoritySignature(revocation.SignedBytes(cluster.ID), revocation.Signature) == nil {
			r = revokedNodes{append(slices.Clip(r.names), revocation.Name), append(slices.Clip(r.learned), revocation)}
		}
	}
	return r
}

// refuseRevokedNode decides by the name in the certificate, at any address.
func (d *Directory) refuseRevokedNode(state tls.ConnectionState) error {
	return protocol.CheckNodeCertificate(state.PeerCertificates, d.current.Load().revoked.names)
}
