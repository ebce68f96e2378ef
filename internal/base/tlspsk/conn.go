// Package tlspsk implements TLS 1.3 in psk_ke mode with single-use tickets and early data, which crypto/tls lacks.
// Section numbers refer to RFC 8446. The package has had no outside audit.
//
// A connection needs no public-key operation, and its first flight can hold a request. The only cipher suite is
// TLS_AES_128_GCM_SHA256. A chain of connections starts with a key that both peers export from a crypto/tls
// connection, and each connection's ticket holds the key of the next. There is no fallback within a connection:
// after any failure the client opens another with crypto/tls.
//
// A ticket is an index into one Store, which deletes the key at its use. That prevents the replay of early data, and gives
// forward secrecy (section 8.1), except for the copies of keys that remain in freed memory. A client can still
// repeat a request, and an exported key has no age, so a first flight that an attacker withholds is valid until its chain ends.
// Early data must therefore be harmless if repeated or late. A stolen key exposes the rest of its chain, so callers must end chains.
//
// It deviates from the RFC in these ways, none of which lets a peer read, forge or replay data:
//   - A HelloRetryRequest, a legacy_version other than 0x0303, a second ChangeCipherSpec, and many consecutive records without data are fatal.
//   - A duplicate of an extension type above 63 is not detected, and three fatal errors have another alert code.
//   - A client sends EndOfEarlyData and Finished only before a further request. Devices and mirror streams send no close_notify.
//   - Not every used secret is erased.
package tlspsk

import (
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
)

// These are the alerts of section 6.2 that the package sends.
const (
	errUnexpectedMessage    tls.AlertError = 10
	errBadRecordMAC         tls.AlertError = 20
	errRecordOverflow       tls.AlertError = 22
	errHandshakeFailure     tls.AlertError = 40
	errIllegalParameter     tls.AlertError = 47
	errDecodeFailure        tls.AlertError = 50
	errDecryptFailure       tls.AlertError = 51
	errProtocolVersion      tls.AlertError = 70
	errMissingExtension     tls.AlertError = 109
	errUnsupportedExtension tls.AlertError = 110
	errUnknownIdentity      tls.AlertError = 115
)

const alertLevelWarning, alertLevelFatal, alertCloseNotify = 1, 2, 0

// maxUselessRecordCount bounds the consecutive records that yield no data, so that a peer cannot keep a Read running.
const maxUselessRecordCount = 32

// readState names what a connection expects from its peer (appendix A).
type readState uint8

const (
	awaitsClientHello readState = iota
	awaitsEndOfEarlyData
	awaitsClientFinished
	awaitsServerHello
	awaitsEncryptedExtensions
	awaitsServerFinished
	established
)

// Conn is one side of a connection. It makes a write for each record, so the embedded connection should have a buffer.
// Only that connection's methods, such as Close, are safe for concurrent use.
type Conn struct {
	net.Conn
	keySchedule
	inbound, outbound     trafficState
	state                 readState
	readError, writeError error
	// hasEarlyData is set if the client offers early data, and on a server only if it accepts them.
	hasEarlyData bool
	// earlyDataBudget is the number of bytes that the client may still send, or that the server may still read or skip.
	earlyDataBudget                     int64
	uselessRecordCount                  int
	hasChangedCipherSpec, owesKeyUpdate bool

	// input is not yet parsed, and plaintext is the unread rest of a record. Both are in buffer.
	buffer           *recordBuffer
	input, plaintext []byte
	// partialMessage is the start of a handshake message that spans records.
	partialMessage []byte

	// client is nil on a server.
	client *clientState
	server serverState
}

// Read returns early data, and then 1-RTT data. It can be called again after a temporary error of the socket.
func (c *Conn) Read(output []byte) (int, error) {
	var count int
	for len(c.plaintext) == 0 && len(output) > 0 {
		var err error
		if count, err = c.processRecordInto(output); err != nil {
			return 0, err
		}
	}
	count += copy(output[count:], c.plaintext[count:])
	c.plaintext = c.plaintext[count:]
	c.releaseBuffer()
	return count, nil
}

// Write sends early data if a client has not read yet and its ticket allows the size. Otherwise a client first finishes its handshake.
func (c *Conn) Write(data []byte) (int, error) {
	if c.client != nil && c.state == awaitsServerHello && int64(len(data)) <= c.earlyDataBudget {
		c.earlyDataBudget -= int64(len(data))
	} else if err := c.sendSecondFlight(); err != nil {
		return 0, err
	}
	if c.owesKeyUpdate {
		_ = c.writeRecords(recordHandshake, keyUpdate)
		c.outbound.updateKey()
		c.owesKeyUpdate = false
	}
	if err := c.writeRecords(recordApplicationData, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// CloseWrite sends close_notify.
func (c *Conn) CloseWrite() error {
	err := errors.Join(c.sendSecondFlight(), c.writeRecords(recordAlert, []byte{alertLevelWarning, alertCloseNotify}))
	c.writeError = net.ErrClosed
	return err
}

// IsEstablished reports whether the peer's Finished was verified.
func (c *Conn) IsEstablished() bool { return c.state == established }

// abortConnection sends the alert that err has, if any, and makes all later calls fail.
func (c *Conn) abortConnection(err error) error {
	if alert, isAlert := errors.AsType[tls.AlertError](err); isAlert {
		_ = c.writeRecords(recordAlert, []byte{alertLevelFatal, byte(alert)})
	}
	if c.readError = err; !errors.Is(err, io.EOF) {
		c.writeError = err
	}
	c.input, c.plaintext = nil, nil
	c.releaseBuffer()
	return err
}

// processRecord requires an empty c.plaintext.
func (c *Conn) processRecord() error {
	_, err := c.processRecordInto(nil)
	return err
}

// processRecordInto is processRecord, but puts the first movedCount bytes of the new c.plaintext in output instead.
func (c *Conn) processRecordInto(output []byte) (movedCount int, err error) {
	if c.readError != nil {
		return 0, c.readError
	}
	record, err := c.readRecord()
	if err != nil {
		return 0, err
	}
	if movedCount, err = c.handleRecord(record, output); err != nil {
		return 0, c.abortConnection(err)
	}
	// Skipped records of the full size have the budget of early data instead.
	if len(c.plaintext) > 0 || c.server.skipsEarlyData && len(record) > maxPlaintextSize {
		c.uselessRecordCount = 0
	} else if c.uselessRecordCount++; c.uselessRecordCount > maxUselessRecordCount {
		return 0, c.abortConnection(errUnexpectedMessage)
	}
	return movedCount, nil
}

func (c *Conn) handleRecord(record, output []byte) (movedCount int, err error) {
	if record[0] == recordChangeCipherSpec {
		// Section 5 allows the record of appendix D.4 only between ClientHello and the peer's Finished.
		if string(record[recordHeaderSize:]) != "\x01" || c.state == awaitsClientHello || c.state == established || c.hasChangedCipherSpec || len(c.partialMessage) > 0 {
			return 0, errUnexpectedMessage
		}
		c.hasChangedCipherSpec = true
		return 0, nil
	}
	contentType, content, movedCount, err := c.inbound.openRecord(record, output)
	if c.server.skipsEarlyData && errors.Is(err, errBadRecordMAC) {
		return 0, c.chargeEarlyData(len(record))
	}
	if c.server.skipsEarlyData = false; err != nil {
		return 0, err
	}
	return movedCount, c.handleContent(contentType, content)
}

func (c *Conn) handleContent(contentType byte, content []byte) error {
	switch {
	case contentType == recordHandshake && len(content) > 0:
		return c.handleFragment(content)
	case len(c.partialMessage) > 0:
	case contentType == recordAlert:
		return c.parseAlert(content)
	case contentType == recordApplicationData && c.state == established:
		c.plaintext = content
		return nil
	case contentType == recordApplicationData && c.state == awaitsEndOfEarlyData:
		c.plaintext = content
		return c.chargeEarlyData(len(content))
	}
	return errUnexpectedMessage
}

func (c *Conn) chargeEarlyData(byteCount int) error {
	if c.earlyDataBudget -= int64(byteCount); c.earlyDataBudget < 0 {
		return errUnexpectedMessage
	}
	return nil
}

func (c *Conn) parseAlert(content []byte) error {
	switch {
	case len(content) != 2:
		return errDecodeFailure
	case content[1] == alertCloseNotify && (c.state == established || c.state == awaitsEndOfEarlyData):
		return io.EOF
	}
	// The error does not wrap the alert, because abortConnection would send that back.
	return fmt.Errorf("the peer sent a TLS alert: %s", tls.AlertError(content[1]).Error())
}

// handleFragment handles the messages that content completes (section 5.1).
func (c *Conn) handleFragment(content []byte) error {
	if len(c.partialMessage) > 0 {
		content = append(c.partialMessage, content...)
	}
	for len(content) >= messageHeaderSize {
		size := messageHeaderSize + (int(content[1])<<16 | int(content[2])<<8 | int(content[3]))
		if size > maxMessageSize {
			return errDecodeFailure
		} else if size > len(content) {
			break
		}
		message := content[:size]
		// Every other message precedes a change of keys, and must end its record.
		if content = content[size:]; len(content) > 0 && message[0] != typeEncryptedExtensions && message[0] != typeNewSessionTicket {
			return errUnexpectedMessage
		}
		if err := c.handleMessage(message); err != nil {
			return err
		}
	}
	c.partialMessage = append(c.partialMessage[:0], content...)
	return nil
}

func (c *Conn) handleMessage(message []byte) error {
	switch messageType, body := message[0], message[messageHeaderSize:]; {
	case c.state == awaitsClientHello && messageType == typeClientHello:
		return c.handleClientHello(message)
	case c.state == awaitsEndOfEarlyData && messageType == typeEndOfEarlyData:
		return c.handleEndOfEarlyData(body)
	case c.state == awaitsClientFinished && messageType == typeFinished:
		return c.handleClientFinished(body)
	case c.state == awaitsServerHello && messageType == typeServerHello:
		return c.handleServerHello(message)
	case c.state == awaitsEncryptedExtensions && messageType == typeEncryptedExtensions:
		return c.handleEncryptedExtensions(message)
	case c.state == awaitsServerFinished && messageType == typeFinished:
		return c.handleServerFinished(message)
	case c.state == established && messageType == typeNewSessionTicket && c.client != nil:
		return c.handleTicket(body)
	case c.state == established && messageType == typeKeyUpdate:
		return c.handleKeyUpdate(body)
	}
	return errUnexpectedMessage
}

// handleKeyUpdate is section 4.6.3.
func (c *Conn) handleKeyUpdate(body []byte) error {
	switch {
	case len(body) != 1:
		return errDecodeFailure
	case body[0] > 1:
		return errIllegalParameter
	}
	c.inbound.updateKey()
	c.owesKeyUpdate = c.owesKeyUpdate || body[0] == 1
	return nil
}

func verifyMAC(received []byte, expected secret) error {
	if !hmac.Equal(received, expected[:]) {
		return errDecryptFailure
	}
	return nil
}
