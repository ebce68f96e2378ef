package protocol

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Algorithm is a signature algorithm, and the first byte of a PublicKey.
type Algorithm byte

const (
	// Ed25519 keys have 32 bytes. Verification is cofactored and rejects
	// small-order keys, so single and batch verification always agree.
	Ed25519 Algorithm = 1
	// P256 is ECDSA with SHA-256. Keys are uncompressed points of 65 bytes, and
	// signatures are r followed by s.
	P256 Algorithm = 2
)

// SignatureSize is the size of a signature of either algorithm.
const SignatureSize = 64

const (
	p256PointSize  = 65
	p256ScalarSize = 32
)

// ParseAlgorithm returns the algorithm named "ed25519" or "p256".
func ParseAlgorithm(name string) (Algorithm, error) {
	for _, algorithm := range []Algorithm{Ed25519, P256} {
		if algorithm.String() == name {
			return algorithm, nil
		}
	}
	return 0, fmt.Errorf("unknown key algorithm %q: use ed25519 or p256", name)
}

func (a Algorithm) String() string {
	switch a {
	case Ed25519:
		return "ed25519"
	case P256:
		return "p256"
	}
	return fmt.Sprintf("algorithm(%d)", byte(a))
}

// PublicKey is an Algorithm byte followed by the key.
type PublicKey []byte

// Algorithm returns the key's algorithm, or 0 if the key has an unknown
// algorithm byte or the wrong length.
func (k PublicKey) Algorithm() Algorithm {
	switch {
	case len(k) == 1+ed25519.PublicKeySize && Algorithm(k[0]) == Ed25519:
		return Ed25519
	case len(k) == 1+p256PointSize && Algorithm(k[0]) == P256:
		return P256
	}
	return 0
}

var errKeyFormat = errors.New("public key must be byte 1 and 32 Ed25519 bytes, or byte 2 and 65 P-256 bytes")

// Validate returns an error if no signature can be valid under the key.
func (k PublicKey) Validate() error {
	switch k.Algorithm() {
	case Ed25519:
		var point curve.EdwardsPoint
		compressed := curve.CompressedEdwardsY(k[1:])
		if _, err := point.SetCompressedY(&compressed); err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() {
			return errors.New("public key is not a canonical Ed25519 point of large order")
		}
		return nil
	case P256:
		if _, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), k[1:]); err != nil {
			return fmt.Errorf("public key is not a P-256 point: %w", err)
		}
		return nil
	}
	return errKeyFormat
}

// Fingerprint returns the first 16 bytes of the key's SHA-256 digest.
func (k PublicKey) Fingerprint() ID {
	digest := sha256.Sum256(k)
	return ID(digest[:len(ID{})])
}

// Verify reports whether signature is the key's signature of message.
func (k PublicKey) Verify(message, signature []byte) bool {
	if len(signature) != SignatureSize {
		return false
	}
	switch k.Algorithm() {
	case Ed25519:
		return ed25519.Verify(ed25519.PublicKey(k[1:]), message, signature)
	case P256:
		key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), k[1:])
		if err != nil {
			return false
		}
		digest := sha256.Sum256(message)
		r := new(big.Int).SetBytes(signature[:p256ScalarSize])
		s := new(big.Int).SetBytes(signature[p256ScalarSize:])
		return ecdsa.Verify(key, digest[:], r, s)
	}
	return false
}

// Signer holds a private key, possibly in a hardware keystore.
type Signer interface {
	PublicKey() PublicKey
	// Sign returns a signature of SignatureSize bytes.
	Sign(message []byte) ([]byte, error)
}

// PrivateKey is a Signer in memory.
type PrivateKey struct {
	seed   [32]byte
	public PublicKey
	p256   *ecdsa.PrivateKey
}

// GenerateKey returns a random private key.
func GenerateKey(algorithm Algorithm) (*PrivateKey, error) {
	var seed [32]byte
	rand.Read(seed[:])
	return NewPrivateKey(algorithm, seed)
}

// NewPrivateKey returns the key with the given Ed25519 seed or P-256 scalar.
func NewPrivateKey(algorithm Algorithm, seed [32]byte) (*PrivateKey, error) {
	key := &PrivateKey{seed: seed}
	var point []byte
	switch algorithm {
	case Ed25519:
		point = ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:]
	case P256:
		var err error
		if key.p256, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:]); err != nil {
			return nil, fmt.Errorf("parse P-256 private key: %w", err)
		}
		if point, err = key.p256.PublicKey.Bytes(); err != nil {
			return nil, fmt.Errorf("encode P-256 public key: %w", err)
		}
	default:
		return nil, fmt.Errorf("unknown key %v", algorithm)
	}
	key.public = append(PublicKey{byte(algorithm)}, point...)
	return key, nil
}

// Seed returns the secret from which NewPrivateKey restores the key.
func (k *PrivateKey) Seed() [32]byte { return k.seed }

// PublicKey implements Signer.
func (k *PrivateKey) PublicKey() PublicKey { return k.public }

// Sign implements Signer.
func (k *PrivateKey) Sign(message []byte) ([]byte, error) {
	if k.p256 == nil {
		return ed25519.Sign(append(k.seed[:len(k.seed):len(k.seed)], k.public[1:]...), message), nil
	}
	digest := sha256.Sum256(message)
	r, s, err := ecdsa.Sign(rand.Reader, k.p256, digest[:])
	if err != nil {
		return nil, fmt.Errorf("sign with P-256 key: %w", err)
	}
	signature := make([]byte, SignatureSize)
	r.FillBytes(signature[:p256ScalarSize])
	s.FillBytes(signature[p256ScalarSize:])
	return signature, nil
}
