package tlspsk

import (
	"crypto/rand"
	"encoding/binary"
	"net"
	"time"
)

// maxAgeDifference is the tolerance of section 8.3 between the client's age of a ticket and the server's.
const maxAgeDifference = 10 * time.Second

type serverState struct {
	store *Store
	chain Chain
	// skipsEarlyData is set from the rejection of early data until the client's second flight (section 4.2.10).
	skipsEarlyData bool
	ticketCount    uint64
}

// Accept reads a ClientHello, deletes its ticket, and writes the server's flight. It does not wait for the client's Finished,
// so Read may return early data. Only data that Read has returned prove that the client has the key of the chain.
func (s *Store) Accept(socket net.Conn) (*Conn, Chain, error) {
	c := &Conn{Conn: socket, state: awaitsClientHello, server: serverState{store: s}}
	for c.state == awaitsClientHello {
		if err := c.processRecord(); err != nil {
			return nil, Chain{}, err
		}
	}
	c.releaseBuffer()
	return c, c.server.chain, nil
}

func (c *Conn) handleClientHello(message []byte) error {
	hello, err := parseClientHello(message[messageHeaderSize:])
	if err != nil {
		return err
	}
	store, binderOffset := c.server.store, len(message)-hello.binderListSize
	entry, isFound := store.findEntry(hello.identity, false)
	if !isFound {
		return errUnknownIdentity
	}
	if err := verifyMAC(hello.binder, c.startSchedule(entry.key, entry.isExternal, message[:binderOffset])); err != nil {
		return err
	}
	// The deletion follows the binder's verification, so that an identity alone cannot end a chain. Only one caller finds the entry.
	if _, isFound = store.findEntry(hello.identity, true); !isFound {
		return errUnknownIdentity
	}
	c.transcript.Write(message[binderOffset:])
	clientAge := time.Duration(hello.obfuscatedAge-entry.ageAdd) * time.Millisecond
	isFresh := entry.isExternal || (time.Since(store.startTime)-entry.issueOffset-clientAge).Abs() <= maxAgeDifference
	c.hasEarlyData, c.server.skipsEarlyData = hello.hasEarlyData && isFresh, hello.hasEarlyData && !isFresh
	c.server.chain, c.earlyDataBudget = Chain{entry.owner, store.startTime.Add(entry.endOffset), entry.useCount}, MaxEarlyDataSize
	return c.sendServerFlight(hello.sessionID)
}

func (c *Conn) sendServerFlight(sessionID []byte) error {
	if c.hasEarlyData {
		c.inbound = newTrafficState(c.deriveEarlySecret())
	}
	message := append(make([]byte, 0, 128), typeServerHello, 0, 0, 0, 3, 3)[:messageHeaderSize+2+randomSize]
	rand.Read(message[len(message)-randomSize:])
	message = append(append(message, byte(len(sessionID))), sessionID...)
	// These are the cipher suite, no compression, TLS 1.3 and the first identity.
	message = finishMessage(append(message, 0x13, 0x01, 0, 0, 12, 0, extensionSupportedVersions, 0, 2, 3, 4, 0, extensionPreSharedKey, 0, 2, 0, 0))
	c.transcript.Write(message)
	if c.writeRecords(recordHandshake, message) == nil && len(sessionID) > 0 {
		_, c.writeError = c.Conn.Write(changeCipherSpec)
	}
	c.deriveHandshakeSecrets(secret{})

	if message = append(message[:0], typeEncryptedExtensions, 0, 0, 0); c.hasEarlyData {
		message, c.state = append(message, 0, 4, 0, extensionEarlyData, 0, 0), awaitsEndOfEarlyData
	} else {
		message, c.state, c.inbound = append(message, 0, 0), awaitsClientFinished, newTrafficState(c.clientHandshake)
	}
	c.transcript.Write(finishMessage(message))
	finished, finishedOffset := c.computeFinished(c.serverHandshake), len(message)
	message = append(append(message, finishedHeader...), finished[:]...)
	c.transcript.Write(message[finishedOffset:])
	c.outbound = newTrafficState(c.serverHandshake)
	err := c.writeRecords(recordHandshake, message)
	c.outbound = newTrafficState(c.finishSchedule(c.hasEarlyData))
	return err
}

func (c *Conn) handleEndOfEarlyData(body []byte) error {
	if len(body) > 0 {
		return errDecodeFailure
	}
	c.inbound, c.state = newTrafficState(c.clientHandshake), awaitsClientFinished
	return nil
}

func (c *Conn) handleClientFinished(body []byte) error {
	if err := verifyMAC(body, c.clientFinished); err != nil {
		return err
	}
	c.inbound, c.state = newTrafficState(c.clientApplication), established
	c.clientHandshake, c.clientApplication = secret{}, secret{}
	return nil
}

// SendTicket stores a ticket for chain, and writes its NewSessionTicket. It is only for the result of Accept.
func (c *Conn) SendTicket(chain Chain) error {
	nonce := binary.BigEndian.AppendUint64(make([]byte, 0, 8), c.server.ticketCount)
	c.server.ticketCount++
	message := append(make([]byte, 0, 64), typeNewSessionTicket, 0, 0, 0)
	message = binary.BigEndian.AppendUint32(message, uint32(min(max(time.Until(chain.EndTime), 0), maxTicketLifetime)/time.Second))
	ageAdd := message[len(message):][:4]
	rand.Read(ageAdd)
	identity := c.server.store.addEntry(chain, storeEntry{key: c.deriveTicketKey(nonce), ageAdd: binary.BigEndian.Uint32(ageAdd)})
	message = appendVector(append(append(append(message, ageAdd...), byte(len(nonce))), nonce...), identity[:])
	message = binary.BigEndian.AppendUint32(append(message, 0, 8, 0, extensionEarlyData, 0, 4), MaxEarlyDataSize)
	return c.writeRecords(recordHandshake, finishMessage(message))
}
