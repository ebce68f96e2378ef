package tlspsk

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// maxTicketLifetime is the limit of section 4.6.1.
const maxTicketLifetime = 7 * 24 * time.Hour

// ErrEarlyDataRejected reports a server that has discarded the early data. Section 4.2.10 leaves resending to the application.
var ErrEarlyDataRejected = errors.New("the TLS server rejected the early data")

// Ticket is a client's key for one connection. It is a secret.
type Ticket struct {
	Identity []byte            `json:"identity"`
	Key      [sha256.Size]byte `json:"key"`
	// IsExternal is set for an exported key, and not for that of a NewSessionTicket.
	IsExternal       bool   `json:"is_external,omitempty"`
	AgeAdd           uint32 `json:"age_add,omitempty"`
	MaxEarlyDataSize uint32 `json:"max_early_data_size"`
	// The times are Unix milliseconds of the wall clock, because a phone's monotonic clock stops while it sleeps.
	ReceiveTimeMs int64 `json:"receive_time_ms"`
	ExpiryMs      int64 `json:"expiry_ms"`
}

// NewExternalTicket returns the client's side of Store.AddExternalKey. The server may end it before lifetime has passed.
func NewExternalTicket(identity []byte, key [sha256.Size]byte, lifetime time.Duration) *Ticket {
	now := time.Now()
	return &Ticket{
		Identity: identity, Key: key, IsExternal: true, MaxEarlyDataSize: MaxEarlyDataSize,
		ReceiveTimeMs: now.UnixMilli(), ExpiryMs: now.Add(lifetime).UnixMilli(),
	}
}

type clientState struct {
	sessionID       [maxSessionIDSize]byte
	hasSentFinished bool
	nextTicket      *Ticket
}

// NewClient writes a ClientHello in middlebox compatibility mode. The caller must never use ticket again.
// serverName only lets a proxy route the connection: the key authenticates the server.
//
// The client's second flight waits for its next Write or CloseWrite. A server can then close after its answer
// to early data, and no segment of the client makes its kernel discard that answer.
func NewClient(socket net.Conn, serverName string, ticket *Ticket) *Conn {
	c := &Conn{
		Conn: socket, state: awaitsServerHello, client: new(clientState),
		hasEarlyData: ticket.MaxEarlyDataSize > 0, earlyDataBudget: int64(ticket.MaxEarlyDataSize),
	}
	rand.Read(c.client.sessionID[:])
	hello := c.encodeClientHello(serverName, ticket)
	const binderListSize = 2 + 1 + sha256.Size
	binder := c.startSchedule(ticket.Key, ticket.IsExternal, hello[:len(hello)-binderListSize])
	copy(hello[len(hello)-len(binder):], binder[:])
	c.transcript.Write(hello[len(hello)-binderListSize:])
	if c.writeRecords(recordHandshake, hello) == nil && c.hasEarlyData {
		_, c.writeError = socket.Write(changeCipherSpec)
		c.outbound = newTrafficState(c.deriveEarlySecret())
	}
	return c
}

// encodeClientHello leaves zeros in the place of the binder, which ends the message.
func (c *Conn) encodeClientHello(serverName string, ticket *Ticket) []byte {
	var obfuscatedAge uint32
	if !ticket.IsExternal {
		obfuscatedAge = uint32(time.Now().UnixMilli()-ticket.ReceiveTimeMs) + ticket.AgeAdd
	}
	offer := appendVector(nil, binary.BigEndian.AppendUint32(appendVector(nil, ticket.Identity), obfuscatedAge))
	offer = append(append(offer, 0, 1+sha256.Size, sha256.Size), make([]byte, sha256.Size)...)

	extensions := appendVector(append(make([]byte, 0, 192), 0, extensionServerName), appendVector(nil, appendVector([]byte{0}, []byte(serverName))))
	extensions = append(extensions, 0, extensionSupportedVersions, 0, 3, 2, 3, 4, 0, extensionKeyExchangeModes, 0, 2, 1, modePSKOnly)
	if c.hasEarlyData {
		extensions = append(extensions, 0, extensionEarlyData, 0, 0)
	}
	extensions = appendVector(append(extensions, 0, extensionPreSharedKey), offer)

	hello := append(make([]byte, 0, 256), typeClientHello, 0, 0, 0, 3, 3)[:messageHeaderSize+2+randomSize]
	rand.Read(hello[len(hello)-randomSize:])
	hello = append(append(hello, maxSessionIDSize), c.client.sessionID[:]...)
	// These are the cipher suite and no compression.
	return finishMessage(appendVector(append(hello, 0, 2, 0x13, 0x01, 1, 0), extensions))
}

// handleServerHello also refuses a HelloRetryRequest, which selects no identity.
func (c *Conn) handleServerHello(message []byte) error {
	var legacyVersion, suite uint16
	var compressionMethod uint8
	var sessionID cryptobyte.String
	body := cryptobyte.String(message[messageHeaderSize:])
	if !body.ReadUint16(&legacyVersion) || !body.Skip(randomSize) || !body.ReadUint8LengthPrefixed(&sessionID) || !body.ReadUint16(&suite) || !body.ReadUint8(&compressionMethod) {
		return errDecodeFailure
	}
	switch extensions, err := parseExtensions(body); {
	case err != nil:
		return err
	case !extensions.hasType(extensionSupportedVersions):
		return errProtocolVersion
	case !extensions.isWithin(1<<extensionSupportedVersions | 1<<extensionPreSharedKey):
		return errUnsupportedExtension
	case legacyVersion != tls.VersionTLS12 || !bytes.Equal(sessionID, c.client.sessionID[:]) || suite != tls.TLS_AES_128_GCM_SHA256 || compressionMethod != 0,
		string(extensions.findContent(extensionSupportedVersions)) != "\x03\x04" || string(extensions.findContent(extensionPreSharedKey)) != "\x00\x00":
		return errIllegalParameter
	}
	c.transcript.Write(message)
	c.deriveHandshakeSecrets(secret{})
	c.inbound, c.state = newTrafficState(c.serverHandshake), awaitsEncryptedExtensions
	if !c.hasEarlyData {
		_, c.writeError = c.Conn.Write(changeCipherSpec)
		c.outbound = newTrafficState(c.clientHandshake)
	}
	return nil
}

func (c *Conn) handleEncryptedExtensions(message []byte) error {
	switch extensions, err := parseExtensions(message[messageHeaderSize:]); {
	case err != nil:
		return err
	case !extensions.isWithin(1<<extensionServerName|1<<extensionEarlyData) || extensions.hasType(extensionEarlyData) && !c.hasEarlyData:
		return errUnsupportedExtension
	case len(extensions.findContent(extensionServerName)) > 0 || len(extensions.findContent(extensionEarlyData)) > 0:
		return errDecodeFailure
	case c.hasEarlyData && !extensions.hasType(extensionEarlyData):
		return ErrEarlyDataRejected
	}
	c.transcript.Write(message)
	c.state = awaitsServerFinished
	return nil
}

func (c *Conn) handleServerFinished(message []byte) error {
	if err := verifyMAC(message[messageHeaderSize:], c.computeFinished(c.serverHandshake)); err != nil {
		return err
	}
	c.transcript.Write(message)
	c.inbound, c.state = newTrafficState(c.finishSchedule(c.hasEarlyData)), established
	return nil
}

// sendSecondFlight first reads the server's flight. It does nothing on a server, or after its first success.
func (c *Conn) sendSecondFlight() error {
	if c.client == nil || c.client.hasSentFinished {
		return nil
	}
	for c.state != established {
		if err := c.processRecord(); err != nil {
			return err
		}
	}
	if c.releaseBuffer(); c.hasEarlyData {
		_ = c.writeRecords(recordHandshake, endOfEarlyData)
		c.outbound = newTrafficState(c.clientHandshake)
	}
	err := c.writeRecords(recordHandshake, append(bytes.Clone(finishedHeader), c.clientFinished[:]...))
	c.outbound, c.client.hasSentFinished = newTrafficState(c.clientApplication), true
	c.clientHandshake, c.clientApplication = secret{}, secret{}
	return err
}

// handleTicket is section 4.6.1.
func (c *Conn) handleTicket(body cryptobyte.String) error {
	ticket := &Ticket{ReceiveTimeMs: time.Now().UnixMilli()}
	var lifetimeSeconds uint32
	var nonce, identity cryptobyte.String
	if !body.ReadUint32(&lifetimeSeconds) || !body.ReadUint32(&ticket.AgeAdd) || !body.ReadUint8LengthPrefixed(&nonce) || !body.ReadUint16LengthPrefixed(&identity) || identity.Empty() {
		return errDecodeFailure
	}
	extensions, err := parseExtensions(body)
	if err != nil {
		return err
	}
	if limit := extensions.findContent(extensionEarlyData); extensions.hasType(extensionEarlyData) && (!limit.ReadUint32(&ticket.MaxEarlyDataSize) || !limit.Empty()) {
		return errDecodeFailure
	}
	if lifetimeSeconds > 0 {
		ticket.ExpiryMs = ticket.ReceiveTimeMs + min(int64(lifetimeSeconds)*1000, maxTicketLifetime.Milliseconds())
		ticket.Identity, ticket.Key, c.client.nextTicket = bytes.Clone(identity), c.deriveTicketKey(nonce), ticket
	}
	return nil
}

// TakeTicket returns the latest ticket that Read has passed, or nil. It is only for the result of NewClient.
func (c *Conn) TakeTicket() *Ticket {
	ticket := c.client.nextTicket
	c.client.nextTicket = nil
	return ticket
}
