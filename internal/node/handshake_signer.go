package node

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"io"
	"sync/atomic"
)

// deterministicSigner signs as RFC 6979 does. crypto/ecdsa otherwise derives each nonce with SHA-512, which takes a third of a signature's time.
// Randomness in a nonce protects against faults in two signatures of one message, and a TLS server never signs a message twice.
type deterministicSigner struct{ *ecdsa.PrivateKey }

func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}

// newCertificateSource returns a tls.Config.GetCertificate that has the node's current credential, with a deterministicSigner.
func (c *Config) newCertificateSource() func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	type derivedCertificate struct {
		tls.Certificate
		credential *tls.Certificate
	}
	var cached atomic.Pointer[derivedCertificate]
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		derived, credential := cached.Load(), c.GetCredential()
		if derived == nil || derived.credential != credential {
			derived = &derivedCertificate{*credential, credential}
			if key, isECDSA := credential.PrivateKey.(*ecdsa.PrivateKey); isECDSA {
				derived.PrivateKey = deterministicSigner{key}
			}
			cached.Store(derived)
		}
		return &derived.Certificate, nil
	}
}
