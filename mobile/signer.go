package mobile

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Signer is a P-256 key in the Android Keystore or the Secure Enclave. It may be called from several threads.
type Signer interface {
	// GetPublicKey returns an X.509 SubjectPublicKeyInfo, or an uncompressed point of 65 bytes.
	GetPublicKey() ([]byte, error)
	// SignMessage returns the ECDSA signature of the message's SHA-256, in DER or as the 64 bytes of r and s.
	SignMessage(message []byte) ([]byte, error)
}

// keystoreKey converts a Signer to a protocol.Signer.
type keystoreKey struct {
	signer    Signer
	publicKey protocol.PublicKey
}

func newKeystoreKey(signer Signer) (*keystoreKey, error) {
	encoded, err := signer.GetPublicKey()
	if err != nil {
		return nil, fmt.Errorf("get the public key: %w", err)
	}
	point := encoded
	parsed, _ := x509.ParsePKIXPublicKey(encoded) // Validate rejects any key that is not a point afterwards.
	if key, ok := parsed.(*ecdsa.PublicKey); ok {
		point, _ = key.Bytes()
	}
	publicKey := append(protocol.PublicKey{byte(protocol.P256)}, point...)
	if publicKey.Validate() != nil {
		return nil, fmt.Errorf("the signer's public key of %d bytes is not a P-256 key in X.509 form or an uncompressed point", len(encoded))
	}
	return &keystoreKey{signer, publicKey}, nil
}

func (k *keystoreKey) PublicKey() protocol.PublicKey { return k.publicKey }

// Sign verifies the signature, because a stored revocation with an invalid one could never be acknowledged.
func (k *keystoreKey) Sign(message []byte) ([]byte, error) {
	const scalarSize = protocol.SignatureSize / 2
	signature, err := k.signer.SignMessage(message)
	if err != nil || k.publicKey.Verify(message, signature) {
		return signature, err
	}
	var parsed struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(signature, &parsed); err == nil && max(parsed.R.BitLen(), parsed.S.BitLen()) <= 8*scalarSize {
		signature = append(parsed.R.FillBytes(make([]byte, scalarSize)), parsed.S.FillBytes(make([]byte, scalarSize))...)
	}
	if !k.publicKey.Verify(message, signature) {
		return nil, errors.New("the signer's signature is not valid for its public key, expected ECDSA over the message's SHA-256")
	}
	return signature, nil
}
