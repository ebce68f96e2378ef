package deviceapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// mockHandler answers a check-in that has one of these values of StayMs with a task.
const taskStayMs, shortTaskStayMs = 1, 2

// hasRoundEnded makes mockHandler refuse the uploads of endingMandate.
var hasRoundEnded atomic.Bool

const endingMandate = 200

var (
	task = bytes.Repeat([]byte("model"), 100_000)
	// shortTask fits the connection's output buffer, so only the last flush sends it.
	shortTask = task[:60_000]
)

// mockHandler answers a check-in with its proof, and accepts uploads that consist of the letter u.
type mockHandler struct{}

func (mockHandler) ScreenUpload(prefix []byte, _ int) *protocol.Refusal {
	if header, _ := protocol.ParseUpload(prefix); header.Mandate == endingMandate && hasRoundEnded.Load() {
		return &protocol.Refusal{Code: protocol.CodeRoundClosed}
	}
	if prefix[0] != 'u' {
		return &protocol.Refusal{Code: protocol.CodeBadTicket}
	}
	return nil
}

func (mockHandler) VerifySignature(message protocol.SignedMessage) bool {
	return message.Key.Verify(message.Message, message.Signature)
}

func (mockHandler) IsKnownDevice(protocol.ID) bool { return true }

func (mockHandler) HandleParsedUpload(_ *protocol.Upload, payload *retention.Buffer) *protocol.Refusal {
	if body := bytes.Join(payload.GetParts(), nil); bytes.Count(body, []byte("u")) != len(body) {
		return &protocol.Refusal{Code: protocol.CodeBadSignature}
	}
	return nil
}

func (mockHandler) CheckInSession(_ context.Context, request *protocol.SessionCheckIn) (round.Reply, *protocol.Refusal) {
	switch request.StayMs {
	case protocol.AlwaysOn:
		return round.Reply{}, &protocol.Refusal{Code: protocol.CodeStaleView}
	case taskStayMs:
		return round.Reply{Parts: [][]byte{bytes.Clone(bytes.TrimSpace(request.Proof)), task}}, nil
	case shortTaskStayMs:
		return round.Reply{Parts: [][]byte{nil, shortTask}}, nil
	}
	return round.Reply{Parts: [][]byte{bytes.Clone(request.Proof)}, HasAssignment: len(request.Studies) > 0}, nil
}

type connection struct {
	*tls.Conn
	reader *bufio.Reader
}

// startServer returns a function that opens a connection to a new server.
func startServer(tb testing.TB) func(testing.TB) connection {
	return startServerWithOptions(tb, 0, nil)
}

// startServerWithOptions calls setOptions, unless nil, for the sockets of both sides.
func startServerWithOptions(tb testing.TB, stallTimeout time.Duration, setOptions func(_, _ string, socket syscall.RawConn) error) func(testing.TB) connection {
	return startServerWithHandler(tb, mockHandler{}, stallTimeout, setOptions)
}

func startServerWithHandler(
	tb testing.TB, handler Handler, stallTimeout time.Duration, setOptions func(_, _ string, socket syscall.RawConn) error,
) func(testing.TB) connection {
	return startServerWithConfig(tb, Config{Handler: handler, StallTimeout: stallTimeout}, setOptions)
}

// startServerWithConfig sets the TLS, HandshakeTimeout and Metrics of config.
func startServerWithConfig(tb testing.TB, config Config, setOptions func(_, _ string, socket syscall.RawConn) error) func(testing.TB) connection {
	nodes := nodetest.NewCluster(tb, 1, 1)
	listener, err := (&net.ListenConfig{Control: setOptions}).Listen(tb.Context(), "tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	address, ctx := listener.Addr().String(), tb.Context()
	var server errgroup.Group
	config.TLS, config.HandshakeTimeout, config.Metrics = nodes.Aggregators[0].NewServerTLSConfig(), time.Hour, NewMetrics(prometheus.NewRegistry())
	server.Go(func() error { return ServeListener(ctx, listener.(*net.TCPListener), config) })
	tb.Cleanup(func() { require.NoError(tb, server.Wait()) })
	roots, err := nodes.Description.NewCertPool()
	require.NoError(tb, err)
	return func(tb testing.TB) connection {
		conn, err := tls.DialWithDialer(&net.Dialer{Control: setOptions}, "tcp", address, &tls.Config{RootCAs: roots, ServerName: protocol.AggregatorServerName})
		require.NoError(tb, err)
		tb.Cleanup(func() { _ = conn.Close() })
		require.NoError(tb, conn.SetDeadline(time.Now().Add(time.Minute)))
		return connection{conn, bufio.NewReader(conn)}
	}
}

func formatRequest(path, body string, headers ...string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", path, strings.Join(headers, ""), len(body), body)
}

// formatCheckIn returns a request whose proof is label, padded with spaces.
func formatCheckIn(tb testing.TB, stayMs uint32, label string, headers ...string) string {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(tb, err)
	checkIn := protocol.SessionCheckIn{Key: key.PublicKey(), Proof: fmt.Appendf(nil, "%*s", protocol.MACSize, label), StayMs: stayMs}
	return formatRequest(protocol.SessionPath, string(checkIn.Append(nil)), headers...)
}

func (c connection) sendText(t *testing.T, text string) {
	_, err := io.WriteString(c, text)
	require.NoError(t, err)
}

// receiveResponse returns the refusal code of the next response, which is empty for a success, and its body.
func (c connection) receiveResponse(t *testing.T) (protocol.RefusalCode, []byte) {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var refusal protocol.Refusal
	if response.StatusCode >= http.StatusBadRequest {
		require.NoError(t, json.Unmarshal(body, &refusal))
		require.Equal(t, refusal.HTTPStatus(), response.StatusCode)
	}
	return refusal.Code, body
}

func TestOneConnectionServesPipelinedAndRefusedRequests(t *testing.T) {
	c := startServer(t)(t)
	c.sendText(t, formatCheckIn(t, taskStayMs, "first")+formatCheckIn(t, taskStayMs, "second"))
	for _, prefix := range []string{"first", "second"} {
		_, body := c.receiveResponse(t)
		require.True(t, bytes.Equal(append([]byte(prefix), task...), body))
	}
	large := strings.Repeat("u", 3<<20)
	for _, test := range []struct {
		path, body string
		expected   protocol.RefusalCode
	}{
		{protocol.UploadPath, "u", ""},
		{protocol.SessionPath, "x", protocol.CodeMalformed},
		{protocol.UploadPath, large, ""},
		{protocol.UploadPath, "x" + large, protocol.CodeBadTicket},
		{protocol.UploadPath, large + "x", protocol.CodeBadSignature},
		{protocol.UploadPath, strings.Repeat("u", maxUploadSize+1), protocol.CodeTooLarge},
		{protocol.UploadPath, large[:10_000], ""},
	} {
		c.sendText(t, formatRequest(test.path, test.body))
		code, _ := c.receiveResponse(t)
		require.Equal(t, test.expected, code)
	}
}

func TestUploadAndCheckInShareARequest(t *testing.T) {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	checkIn := protocol.SessionCheckIn{Key: key.PublicKey(), Proof: []byte("0123456789abcdef"), Studies: []protocol.StudyCheckIn{{Study: 1}}}
	c, large := startServer(t)(t), strings.Repeat("u", 1<<20)
	for upload, expected := range map[string]protocol.RefusalCode{"x": protocol.CodeBadTicket, large + "x": protocol.CodeBadSignature} {
		c.sendText(t, formatRequest(protocol.SessionPath, string(checkIn.Append(nil))+upload))
		code, _ := c.receiveResponse(t)
		require.Equal(t, expected, code)
	}
	// A refusal means that nothing changed, so an accepted upload never gets that of its check-in.
	refusedCheckIn := checkIn
	refusedCheckIn.StayMs = protocol.AlwaysOn
	for upload, expected := range map[string]protocol.RefusalCode{"": protocol.CodeStaleView, "u": ""} {
		c.sendText(t, formatRequest(protocol.SessionPath, string(refusedCheckIn.Append(nil))+upload))
		code, _ := c.receiveResponse(t)
		require.Equal(t, expected, code)
	}
	// The connection outlasts each request that has an assignment.
	for i, upload := range []string{"", "u", large, "u"} {
		if i == 3 {
			checkIn.Studies = nil
		}
		c.sendText(t, formatRequest(protocol.SessionPath, string(checkIn.Append(nil))+upload, "Connection: close\r\n"))
		_, body := c.receiveResponse(t)
		require.Equal(t, checkIn.Proof, body)
	}
	_, err = c.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestRequestWithoutFramingIsRefusedAndEndsTheConnection(t *testing.T) {
	dial := startServer(t)
	for request, expected := range map[string]protocol.RefusalCode{
		"GET /v3/session HTTP/1.1\r\nHost: a\r\n\r\n":                                   protocol.CodeMalformed,
		formatRequest("/v1/upload", "u"):                                                protocol.CodeMalformed,
		formatRequest(protocol.UploadPath, ""):                                          protocol.CodeMalformed,
		formatRequest(protocol.UploadPath, "u", "X: "+strings.Repeat("x", 5000)+"\r\n"): protocol.CodeMalformed,
		"POST /v2/upload HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n":     protocol.CodeMalformed,
		"POST /v2/upload HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999999\r\n\r\n":    protocol.CodeTooLarge,
		formatRequest(protocol.UploadPath, "u", "Connection: close\r\n"):                "",
	} {
		c := dial(t)
		c.sendText(t, request)
		code, _ := c.receiveResponse(t)
		require.Equal(t, expected, code, "%.60q", request)
		_, err := c.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestSlowReaderReceivesTheWholeResponseBeforeTheClose(t *testing.T) {
	c := startServerWithOptions(t, 0, func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			for _, option := range []int{syscall.SO_SNDBUF, syscall.SO_RCVBUF} {
				require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, option, 4096))
			}
		})
	})(t)
	c.sendText(t, formatCheckIn(t, shortTaskStayMs, "", "Connection: close\r\n"))
	time.Sleep(time.Second)
	_, body := c.receiveResponse(t)
	require.Equal(t, shortTask, body)
}

func TestTruncatedBodyGetsARetryableRefusal(t *testing.T) {
	c := startServer(t)(t)
	request := formatRequest(protocol.UploadPath, strings.Repeat("u", 1000))
	c.sendText(t, request[:len(request)-1])
	require.NoError(t, c.CloseWrite())
	code, _ := c.receiveResponse(t)
	require.Equal(t, protocol.CodeUnavailable, code)
}

func TestStalledClientsDelayNoOther(t *testing.T) {
	dial := startServer(t)
	request := formatRequest(protocol.UploadPath, strings.Repeat("u", 1000), "Expect: 100-continue\r\n")
	for i := range 100 {
		// One stalls within its request, and the other never reads its responses.
		dial(t).sendText(t, []string{request[:len(request)-10*i-1], strings.Repeat(formatCheckIn(t, taskStayMs, "c"), 20)}[i%2])
	}
	c := dial(t)
	c.sendText(t, request[:len(request)-1000])
	c.receiveResponse(t)
	c.sendText(t, request[len(request)-1000:])
	code, _ := c.receiveResponse(t)
	require.Empty(t, code)
}

func FuzzRequest(f *testing.F) {
	dial := startServer(f)
	f.Add(formatRequest(protocol.UploadPath, "u") + formatCheckIn(f, taskStayMs, "c"))
	f.Fuzz(func(t *testing.T, request string) {
		c := dial(t)
		// The server may close the connection before it has read everything.
		_, _ = io.WriteString(c, request)
		_ = c.CloseWrite()
		if output, _ := io.ReadAll(c.reader); len(output) > 0 {
			require.True(t, bytes.HasPrefix(output, []byte("HTTP/1.1 ")))
		}
	})
}
