package deviceapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// deviceHandler answers a check-in with the device of its connection, followed by task. StayMs is the number of its assignments.
type deviceHandler struct{ mockHandler }

func (deviceHandler) CheckInSession(_ context.Context, request *protocol.SessionCheckIn) (round.Reply, *protocol.Refusal) {
	downloads := slices.Repeat([]round.Download{{RemainingTime: time.Hour, ReportLate: func() {}}}, int(request.StayMs))
	return round.Reply{Parts: [][]byte{request.ConnectionDevice[:], task}, Downloads: downloads}, nil
}

func (c connection) exportSecrets(t *testing.T) *protocol.ConnectionSecrets {
	secrets, err := protocol.ExportConnectionSecrets(new(c.ConnectionState()))
	require.NoError(t, err)
	return &secrets
}

func (c connection) parseTicket(t *testing.T, header http.Header) *tlspsk.Ticket {
	identity, err := base64.StdEncoding.DecodeString(header.Get(protocol.TicketHeader))
	require.NoError(t, err)
	require.Len(t, identity, tlspsk.IdentitySize)
	return tlspsk.NewExternalTicket(identity, c.exportSecrets(t).ChainKey, time.Hour)
}

func (c connection) formatDeviceHeader(t *testing.T, cluster protocol.ClusterID) (header string, device protocol.ID) {
	key, err := protocol.GenerateKey(protocol.P256)
	require.NoError(t, err)
	value, err := c.exportSecrets(t).SignConnection(cluster, key)
	require.NoError(t, err)
	return protocol.DeviceHeader + ": " + string(value) + "\r\n", key.PublicKey().Fingerprint()
}

func TestDeviceHeaderAuthenticatesOnlyItsConnectionOnce(t *testing.T) {
	dial := startServerWithConfig(t, Config{Handler: deviceHandler{}}, nil)
	c := dial(t)
	header, device := c.formatDeviceHeader(t, protocol.ClusterID{})
	for _, step := range []struct {
		header   string
		expected protocol.ID
	}{{"", protocol.ID{}}, {header, device}, {"", device}} {
		c.sendText(t, formatCheckIn(t, 0, "", step.header))
		_, body := c.receiveResponse(t)
		require.Equal(t, step.expected, protocol.ID(body))
	}
	requireLastResponse := func(c connection, header string, expected protocol.RefusalCode) {
		c.sendText(t, formatCheckIn(t, 0, "", header))
		code, _ := c.receiveResponse(t)
		require.Equal(t, expected, code)
		_, err := c.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	}
	secondHeader, _ := c.formatDeviceHeader(t, protocol.ClusterID{})
	requireLastResponse(c, secondHeader, protocol.CodeMalformed)
	requireLastResponse(dial(t), header, protocol.CodeBadSignature)
	requireLastResponse(dial(t), protocol.DeviceHeader+": AAAA\r\n", protocol.CodeMalformed)
	c = dial(t)
	otherClusterHeader, _ := c.formatDeviceHeader(t, protocol.ClusterID{1})
	requireLastResponse(c, otherClusterHeader, protocol.CodeBadSignature)
}

func TestLastResponseOfAChainReachesAClientThatSendsFinishedAtOnce(t *testing.T) {
	c := startServerWithConfig(t, Config{Handler: deviceHandler{}, TicketBudgetBytes: 1 << 10}, nil)(t)
	header, device := c.formatDeviceHeader(t, protocol.ClusterID{})
	c.sendText(t, formatCheckIn(t, protocol.MaxChainParticipationCount-1, "", header, "Connection: close\r\n"))
	readResponse := func(reader *bufio.Reader) http.Header {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(append(device[:], task...), body))
		require.True(t, response.Close)
		return response.Header
	}
	ticket := c.parseTicket(t, readResponse(c.reader))

	socket, err := net.Dial("tcp", c.RemoteAddr().String())
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	resumed := tlspsk.NewClient(socket, protocol.AggregatorServerName, ticket)
	_, err = io.WriteString(resumed, formatCheckIn(t, 1, ""))
	require.NoError(t, err)
	reader := bufio.NewReader(resumed)
	_, err = reader.Peek(1)
	require.NoError(t, err)
	_, err = resumed.Write(nil) // This sends the second flight while most of the response is in the server's socket.
	require.NoError(t, err)
	readResponse(reader)
	require.Nil(t, resumed.TakeTicket())
}

func TestLaterAssignmentsOfAConnectionCountInItsOnlyTicket(t *testing.T) {
	c := startServerWithConfig(t, Config{Handler: deviceHandler{}, TicketBudgetBytes: 1 << 10}, nil)(t)
	sendCheckIn := func(conn io.Writer, reader *bufio.Reader, assignmentCount uint32, headers ...string) (result struct {
		http.Header
		isLast bool
	}) {
		_, err := io.WriteString(conn, formatCheckIn(t, assignmentCount, "", headers...))
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		result.Header, result.isLast = response.Header, response.Close
		return result
	}
	header, _ := c.formatDeviceHeader(t, protocol.ClusterID{})
	ticket := c.parseTicket(t, sendCheckIn(c, c.reader, 1, header).Header)
	require.Empty(t, sendCheckIn(c, c.reader, protocol.MaxChainParticipationCount-3).Get(protocol.TicketHeader))

	// The first resumed connection leaves one participation, which its second request uses.
	for _, hasTicket := range []bool{true, false} {
		socket, err := net.Dial("tcp", c.RemoteAddr().String())
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		resumed := tlspsk.NewClient(socket, protocol.AggregatorServerName, ticket)
		reader := bufio.NewReader(resumed)
		if hasTicket {
			require.False(t, sendCheckIn(resumed, reader, 1).isLast)
			require.True(t, sendCheckIn(resumed, reader, 1).isLast)
		} else {
			require.True(t, sendCheckIn(resumed, reader, 0).isLast)
		}
		ticket = resumed.TakeTicket()
		require.Equal(t, hasTicket, ticket != nil)
		require.NoError(t, socket.Close())
	}
}
