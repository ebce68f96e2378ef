package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// verifyCertificate is the verification of crypto/tls, at a time within the certificate's validity period. checkExpiry completes it.
func verifyCertificate(state tls.ConnectionState, roots *x509.CertPool, serverName string, now time.Time) error {
	// The handshake of the resumed session has verified it.
	if state.DidResume {
		return nil
	}
	leaf, intermediates := state.PeerCertificates[0], x509.NewCertPool()
	for _, certificate := range state.PeerCertificates[1:] {
		intermediates.AddCert(certificate)
	}
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		now = leaf.NotAfter
	}
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, DNSName: serverName, CurrentTime: now}); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}

// includesVoterMajority ignores gateways and unlisted names, because the cluster runs without those nodes.
func includesVoterMajority(names []string, list protocol.ServerList) bool {
	voterCount, includedCount := 0, 0
	for _, server := range list.Ledgers {
		if !protocol.IsGateway(server.Name) {
			if voterCount++; slices.Contains(names, server.Name) {
				includedCount++
			}
		}
	}
	return includedCount > voterCount/2
}

// checkExpiry refuses a certificate that has expired by the wall clock, until as many replicas as form a majority have shown
// one. Those could not run, so the clock is ahead. It follows the handshake, in which the server proves that it has the key.
func (d *Directory) checkExpiry(leaf *x509.Certificate, serverName string, now time.Time) error {
	name, isExpired := leaf.Subject.CommonName, now.After(leaf.NotAfter)
	d.expiryMutex.Lock()
	if serverName == protocol.LedgerServerName {
		if d.expiredLedgers = slices.DeleteFunc(d.expiredLedgers, func(other string) bool { return other == name }); isExpired {
			d.expiredLedgers = append(d.expiredLedgers, name)
		}
	}
	isClockAhead := includesVoterMajority(d.expiredLedgers, d.ListServers())
	d.expiryMutex.Unlock()
	if !isExpired || isClockAhead {
		return nil
	}
	if serverName == protocol.AggregatorServerName {
		d.advanceDiscovery()
	}
	return fmt.Errorf("the certificate of node %s expired at %v, and this device's clock reads %v", name, leaf.NotAfter, now.UTC().Round(time.Second))
}
