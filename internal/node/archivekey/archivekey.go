// Package archivekey encrypts log archives and backups to a key whose private half no server holds.
// It uses the base mode of HPKE (RFC 9180) with MLKEM768-X25519, HKDF-SHA256 and AES-256-GCM.
//
// Anyone can encrypt, so a log archive is also authenticated, with a WriterKey that only its ledger nodes hold.
package archivekey

import (
	"crypto/hpke"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
)

const (
	privateBlockType = "FEDFENCE ARCHIVE PRIVATE KEY"
	publicBlockType  = "FEDFENCE ARCHIVE PUBLIC KEY"
)

// PrivateKey decrypts. It is safe for concurrent use.
type PrivateKey struct {
	key  hpke.PrivateKey
	seed []byte
}

// PublicKey encrypts. It is safe for concurrent use.
type PublicKey struct{ key hpke.PublicKey }

// GenerateKey returns a new random key.
func GenerateKey() (*PrivateKey, error) {
	key, err := hpke.MLKEM768X25519().GenerateKey()
	if err != nil {
		return nil, fmt.Errorf("generate archive key: %w", err)
	}
	seed, err := key.Bytes()
	return &PrivateKey{key, seed}, err
}

// EncodePEM returns one PEM block.
func (k *PrivateKey) EncodePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: privateBlockType, Bytes: k.seed})
}

// EncodePEM returns one PEM block.
func (k *PublicKey) EncodePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: publicBlockType, Bytes: k.key.Bytes()})
}

// GetPublicKey returns the key that encrypts to k.
func (k *PrivateKey) GetPublicKey() *PublicKey { return &PublicKey{k.key.PublicKey()} }

// GetFingerprint identifies the key pair without revealing either half.
func (k *PublicKey) GetFingerprint() string {
	hash := sha256.Sum256(k.key.Bytes())
	return hex.EncodeToString(hash[:8])
}

// EncryptMessage binds the ciphertext to info, which DecryptMessage must get too.
func (k *PublicKey) EncryptMessage(info string, plaintext []byte) ([]byte, error) {
	return hpke.Seal(k.key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(info), plaintext)
}

// DecryptMessage reverses EncryptMessage.
func (k *PrivateKey) DecryptMessage(info string, ciphertext []byte) ([]byte, error) {
	return hpke.Open(k.key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(info), ciphertext)
}

// ParsePrivateKey ignores PEM blocks of other types.
func ParsePrivateKey(data []byte) (*PrivateKey, error) {
	return parseBlock(data, privateBlockType, func(seed []byte) (*PrivateKey, error) {
		key, err := hpke.MLKEM768X25519().NewPrivateKey(seed)
		return &PrivateKey{key, seed}, err
	})
}

// ParsePublicKey ignores PEM blocks of other types.
func ParsePublicKey(data []byte) (*PublicKey, error) {
	return parseBlock(data, publicBlockType, func(encoded []byte) (*PublicKey, error) {
		key, err := hpke.MLKEM768X25519().NewPublicKey(encoded)
		return &PublicKey{key}, err
	})
}

// LoadPrivateKey is ParsePrivateKey for a file.
func LoadPrivateKey(path string) (*PrivateKey, error) { return loadKey(path, ParsePrivateKey) }

func parseBlock[Key any](data []byte, blockType string, parse func([]byte) (*Key, error)) (*Key, error) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			key, err := parse(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("parse the PEM block %s: %w", blockType, err)
			}
			return key, nil
		}
	}
	return nil, fmt.Errorf("no PEM block has the type %s", blockType)
}

func loadKey[Key any](path string, parse func([]byte) (*Key, error)) (*Key, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read archive key: %w", err)
	}
	key, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("read archive key from %s: %w", path, err)
	}
	return key, nil
}
