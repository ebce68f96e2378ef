package objectstore

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"slices"
)

// An object is encryptedHeader, a random 12-byte nonce, and the content under AES-256-GCM, with the
// content's SHA-256 as additional data. One that was written at cluster version 2 is only the content.
const encryptedHeader = "fedfence/object/1\n"

// NewCipher returns AES-GCM with a random nonce, which begins each ciphertext.
func NewCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (b *bucket) encryptObject(hash [sha256.Size]byte, content []byte) ([]byte, error) {
	keys := b.listKeys()
	if len(keys) == 0 {
		return nil, errors.New("ledger has no archive key")
	}
	aead, err := NewCipher(keys[len(keys)-1].GetKey())
	if err != nil {
		return nil, err
	}
	return aead.Seal([]byte(encryptedHeader), nil, content, hash[:]), nil
}

// decryptObject reports whether object holds the content with the given hash.
func (b *bucket) decryptObject(hash [sha256.Size]byte, object []byte) (content []byte, isEncrypted, isIntact bool) {
	ciphertext, isEncrypted := bytes.CutPrefix(object, []byte(encryptedHeader))
	if !isEncrypted {
		return object, false, sha256.Sum256(object) == hash
	}
	for _, key := range slices.Backward(b.listKeys()) {
		aead, err := NewCipher(key.GetKey())
		if err == nil {
			content, err = aead.Open(nil, nil, ciphertext, hash[:])
		}
		if err == nil {
			return content, true, sha256.Sum256(content) == hash
		}
	}
	return nil, true, false
}
