package pki

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
)

// previousKeyType is that of a PEM block that TLS libraries ignore.
const previousKeyType = "FEDFENCE PREVIOUS KEY"

// EncodePreviousKeys returns the keys of a node's credential file as blocks for its renewal. They authenticate
// nothing, and only decrypt the secrets that were encrypted to an earlier certificate.
func EncodePreviousKeys(credential []byte) (encoded []byte) {
	for block, rest := pem.Decode(credential); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "PRIVATE KEY" || block.Type == previousKeyType {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: previousKeyType, Bytes: block.Bytes})...)
		}
	}
	return encoded
}

// ParseKeys returns the intact keys of a credential file, the previous ones included.
func ParseKeys(credential []byte) (keys []crypto.PrivateKey) {
	for block, rest := pem.Decode(credential); block != nil; block, rest = pem.Decode(rest) {
		if key, err := x509.ParsePKCS8PrivateKey(block.Bytes); err == nil {
			keys = append(keys, key)
		}
	}
	return keys
}
