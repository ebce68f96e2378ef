package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"

	"golang.org/x/mod/sumdb/note"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// RotationDomain precedes a serialized RotateSecret in the message that the certificate authority signs.
const RotationDomain = "fedfence/secret-rotation/1 "

// RoleSecret is one generation of the secret that all nodes of a role share.
type RoleSecret struct {
	Cluster    protocol.ClusterID
	Role       Role
	Generation uint32
	Value      []byte
}

// DeriveKey returns a key that is independent for each label.
func (s *RoleSecret) DeriveKey(label string) [32]byte {
	key, err := hkdf.Key(sha256.New, s.Value, s.Cluster[:], label, 32)
	if err != nil {
		panic(err) // Only for an output that is far longer.
	}
	return [32]byte(key)
}

// encodeContext binds a ciphertext to all fields but Value.
func (s *RoleSecret) encodeContext() []byte {
	return fmt.Appendf(nil, "fedfence/sealed-secret/1 %v %s %d", s.Cluster, s.Role, s.Generation)
}

// SealValue encrypts Value to the key of certificate, with HPKE (RFC 9180).
func (s *RoleSecret) SealValue(certificate *x509.Certificate) ([]byte, error) {
	key, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA {
		return nil, fmt.Errorf("certificate of %s has a key of type %T, expected ECDSA", certificate.Subject.CommonName, certificate.PublicKey)
	}
	exchangeKey, err := key.ECDH()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPublicKey(exchangeKey)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), s.encodeContext(), s.Value)
}

// OpenValue returns the Value that SealValue encrypted to a certificate of privateKey.
func (s *RoleSecret) OpenValue(privateKey crypto.PrivateKey, ciphertext []byte) ([]byte, error) {
	key, isECDSA := privateKey.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("credential has a key of type %T, expected ECDSA", privateKey)
	}
	exchangeKey, err := key.ECDH()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPrivateKey(exchangeKey)
	if err != nil {
		return nil, err
	}
	return hpke.Open(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), s.encodeContext(), ciphertext)
}

func (s *RoleSecret) deriveCheckpointSeed() []byte {
	seed := s.DeriveKey("fedfence checkpoint key v1")
	return seed[:]
}

func (s *RoleSecret) getCheckpointOrigin() string { return "fedfence/" + s.Cluster.String() }

// DeriveCheckpointKey returns the signed-note signing key of a rotated secret of the ledger role.
func (s *RoleSecret) DeriveCheckpointKey() string {
	key, _, err := note.GenerateKey(bytes.NewReader(s.deriveCheckpointSeed()), s.getCheckpointOrigin())
	if err != nil {
		panic(err) // Only if the seed were too short.
	}
	return key
}

// HasCheckpointKey reports whether signingKey is that of DeriveCheckpointKey, and the DER certificate is for that key.
func (s *RoleSecret) HasCheckpointKey(signingKey string, certificate []byte) bool {
	parsed, err := x509.ParseCertificate(certificate)
	publicKey := ed25519.NewKeyFromSeed(s.deriveCheckpointSeed()).Public().(ed25519.PublicKey)
	return err == nil && publicKey.Equal(parsed.PublicKey) && signingKey == s.DeriveCheckpointKey()
}

// CertifyCheckpointKey returns a DER certificate of the checkpoint key of secret. Its common name is the
// origin of the checkpoints, which no credential can have, and it names no role and no host.
func (a *Authority) CertifyCheckpointKey(secret *RoleSecret) ([]byte, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: secret.getCheckpointOrigin()},
		NotBefore: validityStart, NotAfter: a.keyPair.Leaf.NotAfter, KeyUsage: x509.KeyUsageDigitalSignature,
	}
	key := ed25519.NewKeyFromSeed(secret.deriveCheckpointSeed())
	return x509.CreateCertificate(rand.Reader, template, a.keyPair.Leaf, key.Public(), a.keyPair.PrivateKey)
}

// SignMessage returns a signature for Cluster.VerifyAuthoritySignature. The message must begin
// with a domain tag in ASCII letters, so that it cannot pass for a certificate.
func (a *Authority) SignMessage(message []byte) ([]byte, error) {
	return crypto.SignMessage(a.keyPair.PrivateKey.(crypto.Signer), rand.Reader, message, crypto.SHA256)
}
