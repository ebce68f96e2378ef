package protocol

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"time"
)

const (
	// DeviceALPN is HTTP/1.1 on a connection that DeviceHeader can authenticate. A proxy that ends TLS never selects it.
	DeviceALPN = "fedfence-device/1"
	// DeviceHeader authenticates a connection for the rest of its life. Its check-ins then need no proof, and its uploads no signature.
	DeviceHeader = "Fedfence-Device"
	// TicketHeader is the response header with the identity of the first psk_ke key of a chain, in base64.
	TicketHeader = "Fedfence-Ticket"

	// A stolen key exposes the rest of its chain of tickets, so both peers end a chain at either limit.
	MaxChainDuration           = 24 * time.Hour
	MaxChainParticipationCount = 32

	connectionTag           = "fedfence/connection/1"
	connectionExporterLabel = "EXPORTER-fedfence-device"
)

// ConnectionSecrets are exported from a TLS connection in one call, because each costs an aggregator as much as a request.
type ConnectionSecrets struct {
	// binding is what the device signs.
	binding Hash
	// ChainKey is the PSK whose identity is in TicketHeader. No Signer sees it.
	ChainKey [sha256.Size]byte
}

// ExportConnectionSecrets returns the same value on both sides of a connection, and on no other.
func ExportConnectionSecrets(state *tls.ConnectionState) (ConnectionSecrets, error) {
	exported, err := state.ExportKeyingMaterial(connectionExporterLabel, nil, 2*sha256.Size)
	if err != nil {
		return ConnectionSecrets{}, fmt.Errorf("export the connection's secrets: %w", err)
	}
	return ConnectionSecrets{Hash(exported), [sha256.Size]byte(exported[sha256.Size:])}, nil
}

func (c *ConnectionSecrets) encodeMessage(cluster ClusterID, key PublicKey) []byte {
	return append(appendPrefixed(startSigned(connectionTag, cluster), key), c.binding[:]...)
}

// SignConnection returns the value of DeviceHeader, which is valid only on this connection.
func (c *ConnectionSecrets) SignConnection(cluster ClusterID, key Signer) ([]byte, error) {
	signature, err := key.Sign(c.encodeMessage(cluster, key.PublicKey()))
	if err != nil {
		return nil, fmt.Errorf("sign connection: %w", err)
	}
	return base64.StdEncoding.AppendEncode(nil, append(signature[:len(signature):len(signature)], key.PublicKey()...)), nil
}

// ParseDeviceHeader returns the signature that the caller must verify.
func (c *ConnectionSecrets) ParseDeviceHeader(value []byte, cluster ClusterID) (signed SignedMessage, err error) {
	decoded, err := base64.StdEncoding.AppendDecode(nil, value)
	if err != nil || len(decoded) < SignatureSize {
		return signed, errors.New(DeviceHeader + " is not a signature and a key in base64")
	}
	if signed.Signature, signed.Key = decoded[:SignatureSize], decoded[SignatureSize:]; signed.Key.Algorithm() == 0 {
		return signed, errKeyFormat
	}
	signed.Message = c.encodeMessage(cluster, signed.Key)
	return signed, nil
}
