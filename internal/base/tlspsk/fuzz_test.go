package tlspsk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzServerInput has no valid ticket, so it reaches what any caller can.
func FuzzServerInput(f *testing.F) {
	store := NewStore(1)
	f.Add(startClient(f, nil, addExternalTicket(NewStore(1), newChain(1)), "request").toServer.Bytes())
	f.Add(new(trafficState).appendRecord(nil, recordHandshake, rfc8448ClientHello))
	addExternalTicket(store, newChain(1))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _, err := store.Accept(newInputSocket(input))
		require.Error(t, err)
		if OffersTicket(input) {
			require.Contains(t, []error{errUnknownIdentity, errUnexpectedMessage, errRecordOverflow}, err)
		}
	})
}

// FuzzClientInput is a server without the key. The client's session ID replaces that of the input, so that a ServerHello can pass.
func FuzzClientInput(f *testing.F) {
	store := NewStore(1)
	f.Add(startExchange(f, store, addExternalTicket(store, newChain(1))).toClient.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		p := startClient(t, store, addExternalTicket(store, newChain(1)), "request")
		p.toClient.Write(input)
		if offset := recordHeaderSize + messageHeaderSize + 2 + randomSize + 1; len(input) > offset {
			copy(p.toClient.Bytes()[offset:], p.client.client.sessionID[:])
		}
		data, _ := readAvailable(p.client)
		require.Empty(t, data)
		require.False(t, p.client.IsEstablished())
		require.Nil(t, p.client.TakeTicket())
	})
}

// FuzzProtectedRecords is a peer with the correct key, in each state. records is a series of a content type, a size and the content.
func FuzzProtectedRecords(f *testing.F) {
	for state := range uint8(established + 1) {
		f.Add(state, decodeHex("1604050000001701781502010016051800000101"))
		f.Add(state, decodeHex("160a080000060004002a0000160414000020"))
		f.Add(state, decodeHex("161b040000170000001e0000000101000001010008002a000400000400"))
	}
	f.Fuzz(func(t *testing.T, state uint8, records []byte) {
		p := establishPair(t)
		conn, input := p.server, &p.toServer
		if expected := readState(state) % (established + 1); expected != established {
			p = startExchange(t, p.store, addExternalTicket(p.store, newChain(1)))
			if conn, input = p.server, &p.toServer; expected >= awaitsServerHello {
				conn, input = p.client, &p.toClient
				require.NoError(t, conn.processRecord())
				conn.input, conn.state = nil, max(expected, awaitsEncryptedExtensions)
			} else {
				conn.state = max(expected, awaitsEndOfEarlyData)
			}
		} else if state >= 128 {
			conn, input = p.client, &p.toClient
		}
		wasEstablished, sentCount, receivedCount := conn.IsEstablished(), 0, 0
		for ; len(records) >= 2 && conn.readError == nil; records = records[min(len(records), 2+int(records[1])):] {
			content, sender := records[2:min(len(records), 2+int(records[1]))], conn.inbound
			input.Write(sender.appendRecord(nil, records[0], content))
			data, _ := readAvailable(conn)
			sentCount, receivedCount = sentCount+len(content), receivedCount+len(data)
			require.True(t, data == "" || wasEstablished || conn.state == awaitsEndOfEarlyData)
		}
		require.Equal(t, wasEstablished, conn.IsEstablished(), "a handshake ended without the correct Finished")
		require.LessOrEqual(t, receivedCount+len(conn.partialMessage), sentCount)
	})
}
