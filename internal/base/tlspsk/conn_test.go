package tlspsk

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// bufferSocket is a connection without goroutines. A read of an empty input is a temporary error.
type bufferSocket struct {
	net.Conn
	input, output *bytes.Buffer
}

func (s *bufferSocket) Read(buffer []byte) (int, error) {
	if s.input.Len() == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return s.input.Read(buffer)
}

func (s *bufferSocket) Write(data []byte) (int, error) { return s.output.Write(data) }

func newInputSocket(input []byte) *bufferSocket {
	return &bufferSocket{input: bytes.NewBuffer(slices.Clone(input)), output: new(bytes.Buffer)}
}

// readAvailable returns the data that have arrived, and the error that follows them.
func readAvailable(conn *Conn) (string, error) {
	data, err := io.ReadAll(conn)
	if err == nil {
		err = io.EOF
	}
	return string(data), err
}

func requireData(t testing.TB, conn *Conn, expected string) {
	t.Helper()
	data, err := readAvailable(conn)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Equal(t, expected, data)
}

func requireWrite(t testing.TB, conn *Conn, data string) {
	t.Helper()
	_, err := io.WriteString(conn, data)
	require.NoError(t, err)
}

func newChain(owner byte) Chain {
	return Chain{Owner: [16]byte{owner}, EndTime: time.Now().Add(time.Hour), UseCount: 7}
}

func addExternalTicket(store *Store, chain Chain) *Ticket {
	ticket := &Ticket{IsExternal: true, MaxEarlyDataSize: MaxEarlyDataSize}
	rand.Read(ticket.Key[:])
	identity := store.addEntry(chain, storeEntry{key: ticket.Key, isExternal: true})
	ticket.Identity = identity[:]
	return ticket
}

// connectionPair is a client, and after acceptClient its server.
type connectionPair struct {
	client, server     *Conn
	toServer, toClient bytes.Buffer
	store              *Store
	chain              Chain
}

func startClient(t testing.TB, store *Store, ticket *Ticket, earlyData string) *connectionPair {
	p := &connectionPair{store: store}
	if p.client = NewClient(&bufferSocket{input: &p.toClient, output: &p.toServer}, "server.test", ticket); earlyData != "" {
		requireWrite(t, p.client, earlyData)
	}
	return p
}

func (p *connectionPair) acceptClient() (err error) {
	p.server, p.chain, err = p.store.Accept(&bufferSocket{input: &p.toServer, output: &p.toClient})
	return err
}

// startExchange returns a pair whose server has read a request, and has written a ticket and a response.
func startExchange(t testing.TB, store *Store, ticket *Ticket) *connectionPair {
	p := startClient(t, store, ticket, "request")
	require.True(t, OffersTicket(p.toServer.Bytes()))
	require.NoError(t, p.acceptClient())
	requireData(t, p.server, "request")
	require.NoError(t, p.server.SendTicket(p.chain))
	requireWrite(t, p.server, "response")
	return p
}

// establishPair returns a pair that has exchanged all flights.
func establishPair(t testing.TB) *connectionPair {
	store := NewStore(1)
	p := startExchange(t, store, addExternalTicket(store, newChain(1)))
	requireData(t, p.client, "response")
	requireWrite(t, p.client, "second")
	requireData(t, p.server, "second")
	return p
}

func resumeTicket(t testing.TB, store *Store, ticket *Ticket) *Ticket {
	p := startExchange(t, store, ticket)
	requireData(t, p.client, "response")
	return p.client.TakeTicket()
}

func TestChainCarriesItsOwnerThroughConnections(t *testing.T) {
	store, chain := NewStore(4), newChain(1)
	ticket := addExternalTicket(store, chain)
	for range 3 {
		p := startExchange(t, store, ticket)
		require.Equal(t, Chain{chain.Owner, p.chain.EndTime, chain.UseCount}, p.chain)
		require.Zero(t, chain.EndTime.Sub(p.chain.EndTime))
		requireData(t, p.client, "response")
		require.Zero(t, p.toServer.Len(), "the second flight precedes the next write")
		require.False(t, p.server.IsEstablished())

		large := string(bytes.Repeat([]byte("0123456789\x00"), 20_000))
		requireWrite(t, p.client, large)
		requireData(t, p.server, large)
		require.True(t, p.server.IsEstablished())
		require.NoError(t, p.server.SendTicket(p.chain))
		require.NoError(t, p.server.CloseWrite())
		_, err := readAvailable(p.client)
		require.Equal(t, io.EOF, err)
		require.Nil(t, p.server.buffer, "an idle connection holds a buffer")

		next := p.client.TakeTicket()
		require.NotEqual(t, ticket.Key, next.Key)
		require.InDelta(t, chain.EndTime.UnixMilli(), next.ExpiryMs, 60_000)
		require.Nil(t, p.client.TakeTicket())
		ticket = next
	}
	require.Equal(t, 1, store.CountOwners())
}

func TestReadContinuesAfterEachPartialRecord(t *testing.T) {
	p := establishPair(t)
	expected := string(bytes.Repeat([]byte("x"), 3*maxPlaintextSize))
	requireWrite(t, p.client, expected)
	flight, received := slices.Clone(p.toServer.Bytes()), ""
	p.toServer.Reset()
	for _, value := range flight {
		p.toServer.WriteByte(value)
		data, err := readAvailable(p.server)
		require.Equal(t, os.ErrDeadlineExceeded, err)
		received += data
	}
	require.Equal(t, expected, received)
}

func TestTicketIsAcceptedOnce(t *testing.T) {
	store := NewStore(4)
	ticket := resumeTicket(t, store, addExternalTicket(store, newChain(1)))
	flight := startClient(t, store, ticket, "request").toServer.Bytes()
	var acceptedCount atomic.Int32
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			if _, _, err := store.Accept(newInputSocket(flight)); err == nil {
				acceptedCount.Add(1)
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1, acceptedCount.Load())
	require.Zero(t, store.entries[0].key)

	reused := startClient(t, store, ticket, "another request")
	require.Equal(t, errUnknownIdentity, reused.acceptClient())
	_, err := readAvailable(reused.client)
	require.ErrorContains(t, err, "unknown PSK identity")
	// The key of a deleted entry is zeros.
	require.Equal(t, errUnknownIdentity, startClient(t, store, &Ticket{Identity: ticket.Identity}, "").acceptClient())
}

func TestIdentityWithoutItsKeyDoesNotEndTheChain(t *testing.T) {
	store := NewStore(4)
	ticket := addExternalTicket(store, newChain(1))
	otherKey, otherKind := *ticket, *ticket
	otherKey.Key[0], otherKind.IsExternal = ^ticket.Key[0], false
	require.Equal(t, errDecryptFailure, startClient(t, store, &otherKey, "request").acceptClient())
	require.Equal(t, errDecryptFailure, startClient(t, store, &otherKind, "request").acceptClient())
	require.Equal(t, errUnknownIdentity, startClient(t, NewStore(4), ticket, "request").acceptClient())
	require.NotNil(t, resumeTicket(t, store, ticket))
}

func TestChainEndsAtItsEndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore(4)
		ticket := addExternalTicket(store, newChain(1))
		time.Sleep(time.Hour - time.Second)
		ticket = resumeTicket(t, store, ticket)
		require.Equal(t, time.Now().Add(time.Second).UnixMilli(), ticket.ExpiryMs)
		time.Sleep(time.Second)
		require.Equal(t, errUnknownIdentity, startClient(t, store, ticket, "request").acceptClient())
	})
}

func TestDelayedEarlyDataIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore(4)
		p := startClient(t, store, resumeTicket(t, store, addExternalTicket(store, newChain(1))), "request")
		time.Sleep(maxAgeDifference + time.Second)
		require.NoError(t, p.acceptClient())
		requireData(t, p.server, "")
		_, err := readAvailable(p.client)
		require.ErrorIs(t, err, ErrEarlyDataRejected)
	})
}

func TestDataBeyondTheEarlyLimitFollowTheHandshake(t *testing.T) {
	for _, limit := range []uint32{0, 3} {
		store := NewStore(1)
		ticket := addExternalTicket(store, newChain(1))
		ticket.MaxEarlyDataSize = limit
		p := startClient(t, store, ticket, "")
		require.NoError(t, p.acceptClient())
		requireWrite(t, p.client, "request")
		requireData(t, p.server, "request")
		require.True(t, p.server.IsEstablished())
	}
}

func TestServerEnforcesTheEarlyLimit(t *testing.T) {
	store := NewStore(1)
	p := startClient(t, store, addExternalTicket(store, newChain(1)), "request")
	require.NoError(t, p.acceptClient())
	p.server.earlyDataBudget = int64(len("request")) - 1
	data, err := readAvailable(p.server)
	require.Equal(t, errUnexpectedMessage, err)
	require.Empty(t, data)
}

func TestStoreIsBoundedForAnyCaller(t *testing.T) {
	const capacity = 50_000
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	startBytes, store := measureHeap(), NewStore(capacity)
	other, replaced := addExternalTicket(store, newChain(1)), addExternalTicket(store, newChain(2))
	for range 2 * capacity {
		addExternalTicket(store, newChain(2))
	}
	require.Equal(t, 2, store.CountOwners())
	require.Equal(t, errUnknownIdentity, startClient(t, store, replaced, "request").acceptClient())
	require.NotNil(t, resumeTicket(t, store, other))

	chain := newChain(3)
	for index := range uint64(10 * capacity) {
		binary.BigEndian.PutUint64(chain.Owner[8:], index)
		addExternalTicket(store, chain)
	}
	require.LessOrEqual(t, measureHeap()-startBytes, int64(capacity*BytesPerTicket))
	require.Len(t, store.indexByOwner, capacity)
}

// forEachAlteration calls check with each byte of a flight altered in turn, in its lowest and in its highest bit.
// It skips the version of unprotected records, which section 5.1 tells a receiver to ignore.
func forEachAlteration(flight []byte, check func(offset int, mask byte)) {
	for start := 0; start < len(flight); {
		end := start + recordHeaderSize + int(binary.BigEndian.Uint16(flight[start+3:]))
		for offset := start; offset < end; offset++ {
			if flight[start] == recordApplicationData || offset != start+1 && offset != start+2 {
				check(offset, 0x01)
				check(offset, 0x80)
			}
		}
		start = end
	}
}

func TestEveryAlteredByteOfAFlightIsDetected(t *testing.T) {
	store := NewStore(1)
	newTicket := func() *Ticket { return resumeTicket(t, store, addExternalTicket(store, newChain(1))) }
	forEachAlteration(startClient(t, store, newTicket(), "request").toServer.Bytes(), func(offset int, mask byte) {
		p := startClient(t, store, newTicket(), "request")
		if p.toServer.Bytes()[offset] ^= mask; p.acceptClient() == nil {
			data, _ := readAvailable(p.server)
			require.Empty(t, data, "first flight, offset %d", offset)
		}
	})
	forEachAlteration(startExchange(t, store, newTicket()).toClient.Bytes(), func(offset int, mask byte) {
		p := startExchange(t, store, newTicket())
		p.toClient.Bytes()[offset] ^= mask
		data, err := readAvailable(p.client)
		require.NotEqual(t, io.EOF, err)
		require.Empty(t, data, "server's flight, offset %d", offset)
	})
	startSecondFlight := func() *connectionPair {
		p := startExchange(t, store, newTicket())
		requireData(t, p.client, "response")
		requireWrite(t, p.client, "second")
		return p
	}
	forEachAlteration(startSecondFlight().toServer.Bytes(), func(offset int, mask byte) {
		p := startSecondFlight()
		p.toServer.Bytes()[offset] ^= mask
		data, err := readAvailable(p.server)
		require.NotEqual(t, io.EOF, err)
		require.Empty(t, data, "second flight, offset %d", offset)
	})
}

func TestIncorrectFinishedIsRefusedUnderTheCorrectKey(t *testing.T) {
	store := NewStore(1)
	p := startExchange(t, store, addExternalTicket(store, newChain(1)))
	requireData(t, p.client, "response")
	p.client.clientFinished[0] ^= 1
	requireWrite(t, p.client, "second")
	_, err := readAvailable(p.server)
	require.Equal(t, errDecryptFailure, err)

	p = startExchange(t, store, addExternalTicket(store, newChain(1)))
	require.NoError(t, p.client.processRecord())
	p.client.transcript.Write([]byte{0})
	_, err = readAvailable(p.client)
	require.Equal(t, errDecryptFailure, err)
}

func TestEstablishedServerRefusesInvalidRecords(t *testing.T) {
	type record struct {
		contentType byte
		content     []byte
	}
	for name, test := range map[string]struct {
		records  []record
		expected error
	}{
		"second ClientHello":      {[]record{{recordHandshake, rfc8448ClientHello}}, errUnexpectedMessage},
		"ticket from a client":    {[]record{{recordHandshake, []byte{typeNewSessionTicket, 0, 0, 0}}}, errUnexpectedMessage},
		"protected CCS":           {[]record{{recordChangeCipherSpec, []byte{1}}}, errUnexpectedMessage},
		"empty handshake record":  {[]record{{recordHandshake, nil}}, errUnexpectedMessage},
		"only padding":            {[]record{{0, make([]byte, 9)}}, errUnexpectedMessage},
		"data within a message":   {[]record{{recordHandshake, keyUpdate[:2]}, {recordApplicationData, []byte("x")}}, errUnexpectedMessage},
		"bytes after a KeyUpdate": {[]record{{recordHandshake, slices.Concat(keyUpdate, keyUpdate)}}, errUnexpectedMessage},
		"unknown request_update":  {[]record{{recordHandshake, []byte{typeKeyUpdate, 0, 0, 1, 2}}}, errIllegalParameter},
		"large message":           {[]record{{recordHandshake, []byte{typeKeyUpdate, 1, 0, 0}}}, errDecodeFailure},
		"two alerts":              {[]record{{recordAlert, []byte{1, 0, 1, 0}}}, errDecodeFailure},
		"large plaintext":         {[]record{{recordApplicationData, make([]byte, maxPlaintextSize+1)}}, errRecordOverflow},
		"large ciphertext":        {[]record{{recordApplicationData, make([]byte, maxCiphertextSize)}}, errRecordOverflow},
	} {
		p := establishPair(t)
		for _, r := range test.records {
			p.toServer.Write(p.client.outbound.appendRecord(nil, r.contentType, r.content))
		}
		data, err := readAvailable(p.server)
		require.Equal(t, test.expected, err, name)
		require.Empty(t, data, name)
		_, err = p.server.Write([]byte("x"))
		require.Equal(t, test.expected, err, name)
		_, err = readAvailable(p.client)
		require.ErrorContains(t, err, test.expected.Error(), name)
	}
	for _, unprotected := range [][]byte{changeCipherSpec, {recordAlert, 3, 3, 0, 2, alertLevelWarning, alertCloseNotify}} {
		p := establishPair(t)
		p.toServer.Write(unprotected)
		_, err := readAvailable(p.server)
		require.Equal(t, errUnexpectedMessage, err)
	}
}

func TestRecordsWithoutDataAreLimited(t *testing.T) {
	for name, sendRecord := range map[string]func(*Conn){
		"empty data": func(c *Conn) { _, _ = c.Conn.Write(c.outbound.appendRecord(nil, recordApplicationData, nil)) },
		"KeyUpdate":  func(c *Conn) { _ = c.writeRecords(recordHandshake, keyUpdate); c.outbound.updateKey() },
	} {
		p := establishPair(t)
		for range 3 {
			for range maxUselessRecordCount {
				sendRecord(p.client)
			}
			requireWrite(t, p.client, "data")
		}
		for range maxUselessRecordCount + 1 {
			sendRecord(p.client)
		}
		data, err := readAvailable(p.server)
		require.Equal(t, errUnexpectedMessage, err, name)
		require.Equal(t, "datadatadata", data, name)
	}
}

func TestSkippedEarlyDataAreLimited(t *testing.T) {
	for recordSize, allowedCount := range map[int]int{1: maxUselessRecordCount - 2, maxPlaintextSize: 99} {
		store := NewStore(1)
		ticket := resumeTicket(t, store, addExternalTicket(store, newChain(1)))
		ticket.ReceiveTimeMs -= time.Hour.Milliseconds()
		p := startClient(t, store, ticket, "")
		require.NoError(t, p.acceptClient())
		p.server.earlyDataBudget = 100 * maxPlaintextSize
		for range allowedCount {
			requireWrite(t, p.client, string(make([]byte, recordSize)))
		}
		requireData(t, p.server, "")
		requireWrite(t, p.client, string(make([]byte, recordSize)))
		_, err := readAvailable(p.server)
		require.Equal(t, errUnexpectedMessage, err)
	}
}

func TestMessageMaySpanRecords(t *testing.T) {
	store := NewStore(1)
	ticket := addExternalTicket(store, newChain(1))
	ticket.MaxEarlyDataSize = 0
	p := startClient(t, store, ticket, "")
	hello := slices.Clone(p.toServer.Bytes()[recordHeaderSize:])
	p.toServer.Reset()
	for fragment := range slices.Chunk(hello, 10) {
		p.toServer.Write(new(trafficState).appendRecord(nil, recordHandshake, fragment))
	}
	require.NoError(t, p.acceptClient())
	requireWrite(t, p.client, "request")
	requireData(t, p.server, "request")
}

func TestKeyProtectsALimitedNumberOfRecords(t *testing.T) {
	p := establishPair(t)
	p.client.outbound.sequenceNumber = maxRecordsPerKey
	_, err := p.client.Write([]byte("x"))
	require.ErrorIs(t, err, errKeyExhausted)
}

func BenchmarkServerExchange(b *testing.B) {
	store, response, buffer := NewStore(1), make([]byte, 8<<10), make([]byte, 4<<10)
	ticket := &Ticket{IsExternal: true, MaxEarlyDataSize: MaxEarlyDataSize}
	identity := store.addEntry(newChain(1), storeEntry{isExternal: true})
	ticket.Identity = identity[:]
	entry, flight := store.entries[0], startClient(b, store, ticket, "request").toServer.Bytes()
	socket := newInputSocket(nil)
	b.ReportAllocs()
	for b.Loop() {
		store.entries[0] = entry
		socket.output.Reset()
		socket.input.Write(flight)
		conn, chain, _ := store.Accept(socket)
		_, _ = conn.Read(buffer)
		_ = conn.SendTicket(chain)
		_, _ = conn.Write(response)
		require.NoError(b, conn.CloseWrite())
	}
}
