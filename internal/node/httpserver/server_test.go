package httpserver_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxConnectionCount = 10
	slotCount          = 8
	waitTimeout        = 30 * time.Second
	smallCallHeader    = "POST / HTTP/1.1\r\nHost: a\r\nContent-Type: application/proto\r\n"
)

// testServer echoes a request's body. At /block it first waits for unblock, and at /repeat it repeats the body.
type testServer struct {
	*nodetest.Cluster
	t            *testing.T
	address      string
	blockedCount atomic.Int64
	unblock      context.CancelFunc
}

func startServer(t *testing.T, stallTimeout time.Duration) *testServer {
	t.Parallel()
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	unblocked, unblock := context.WithCancel(t.Context())
	s := &testServer{Cluster: nodetest.NewCluster(t, 1, 1), t: t, address: listener.Addr().String(), unblock: unblock}
	server := httpserver.New(httpserver.Config{
		TLS: s.Ledgers[0].NewServerTLSConfig(), MaxConnectionCount: maxConnectionCount, StallTimeout: stallTimeout, Logger: slog.New(slog.DiscardHandler),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			switch r.URL.Path {
			case "/repeat":
				body = bytes.Repeat(body, 100_000)
			case "/panic":
				panic("handler failed")
			}
			if r.URL.Path == "/block" {
				s.blockedCount.Add(1)
				defer s.blockedCount.Add(-1)
				select {
				case <-unblocked.Done():
				case <-r.Context().Done():
				}
			}
			_, _ = w.Write(body)
		}),
	})
	go func() { assert.NoError(t, server.ServeListener(listener)) }()
	t.Cleanup(func() { _ = server.Close() })
	return s
}

func (s *testServer) newTransport(usesHTTP2 bool) *http.Transport {
	transport := s.NewHTTPClient(s.t, "", pki.RoleLedger).Transport.(*http.Transport)
	transport.ForceAttemptHTTP2 = usesHTTP2
	return transport
}

func (s *testServer) assertEcho(transport http.RoundTripper, path string, size int) {
	body := bytes.Repeat([]byte("x"), size)
	response, err := (&http.Client{Transport: transport, Timeout: waitTimeout}).Post("https://"+s.address+path, "application/proto", bytes.NewReader(body))
	if assert.NoError(s.t, err) {
		defer response.Body.Close()
		echo, err := io.ReadAll(response.Body)
		assert.NoError(s.t, err)
		assert.Len(s.t, echo, size)
	}
}

func (s *testServer) sendOverTLS(text string) net.Conn {
	conn, err := tls.Dial("tcp", s.address, s.newTransport(false).TLSClientConfig)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(s.t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = io.WriteString(conn, text)
	require.NoError(s.t, err)
	return conn
}

func (s *testServer) waitUntilBlocked(expectedCount int64) {
	require.Eventually(s.t, func() bool { return s.blockedCount.Load() == expectedCount }, waitTimeout, time.Millisecond)
}

// unfinishedRequests stall before, within and after a header, and between two requests.
var unfinishedRequests = []string{
	"", smallCallHeader + "Content-Length: 9\r\n\r\nx",
	"POST / HT", "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9999\r\n\r\nx", "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
}

func TestTransfersAndProcessingOutlastTheStallTimeout(t *testing.T) {
	s := startServer(t, time.Second)
	var calls sync.WaitGroup
	for _, usesHTTP2 := range []bool{false, true} {
		transport := s.newTransport(usesHTTP2)
		transport.DialContext = slowlink.New(100*time.Millisecond, 800).WrapDialer(nil)
		calls.Go(func() { s.assertEcho(transport, "/", 250_000) })
		calls.Go(func() { s.assertEcho(s.newTransport(usesHTTP2), "/block", 1) })
	}
	time.Sleep(3 * time.Second)
	s.unblock()
	calls.Wait()
}

func TestSilentAndTricklingClientsTimeOut(t *testing.T) {
	s := startServer(t, time.Second)
	conns := []net.Conn{s.sendOverTLS(unfinishedRequests[2])}
	go func(conn net.Conn) {
		for err := error(nil); err == nil; time.Sleep(300 * time.Millisecond) {
			_, err = io.WriteString(conn, "x")
		}
	}(conns[0])
	for _, request := range unfinishedRequests {
		conns = append(conns, s.sendOverTLS(request))
	}
	for _, conn := range conns {
		_, err := io.ReadAll(conn)
		require.False(t, err != nil && strings.Contains(err.Error(), "timeout"), err)
	}
}

func TestStalledConnectionsYieldButCallsInProgressDoNot(t *testing.T) {
	s := startServer(t, time.Hour)
	var blocked sync.WaitGroup
	blocked.Go(func() { s.assertEcho(s.newTransport(false), "/block", 1) })
	s.waitUntilBlocked(1)
	for index := range 2 * maxConnectionCount {
		s.sendOverTLS(unfinishedRequests[index%len(unfinishedRequests)])
		silent, err := net.Dial("tcp", s.address)
		require.NoError(t, err)
		defer silent.Close()
	}
	s.assertEcho(s.newTransport(false), "/", 1)
	s.unblock()
	blocked.Wait()
}

func TestNodeConnectsWhileEverySlotHasACallInProgress(t *testing.T) {
	s := startServer(t, time.Hour)
	var blocked sync.WaitGroup
	for index := range int64(slotCount + 1) {
		blocked.Go(func() { s.assertEcho(s.newTransport(false), "/block", 1) })
		s.waitUntilBlocked(min(index+1, slotCount))
	}
	peerClient := s.Aggregators[0].NewPeerClient(pki.RoleLedger)
	defer peerClient.CloseIdleConnections()
	s.assertEcho(peerClient.Transport, "/", 1)
	require.EqualValues(t, slotCount, s.blockedCount.Load())
	s.unblock()
	blocked.Wait()
}

func TestMultiplexedCallsBeyondTheLimitWaitAndSucceed(t *testing.T) {
	s := startServer(t, time.Hour)
	transport := s.newTransport(true)
	s.assertEcho(transport, "/", 1)
	var calls sync.WaitGroup
	for range 10 * maxConnectionCount {
		calls.Go(func() { s.assertEcho(transport, "/block", 0) })
		time.Sleep(2 * time.Millisecond)
	}
	require.Less(t, s.blockedCount.Load(), int64(5*maxConnectionCount))
	s.unblock()
	calls.Wait()
}

func TestCallIsCanceledWhenItsClientLeaves(t *testing.T) {
	s := startServer(t, time.Hour)
	for _, request := range []string{"GET / HTTP/1.1\r\nHost: a\r\n\r\n", smallCallHeader + "\r\n"} {
		conn := s.sendOverTLS(strings.Replace(request, "/", "/block", 1))
		s.waitUntilBlocked(1)
		require.NoError(t, conn.Close())
		s.waitUntilBlocked(0)
	}
}

func TestOnlyACredentialPassesTheWaitingPatients(t *testing.T) {
	s := startServer(t, time.Hour)
	var blocked sync.WaitGroup
	for index := range int64(slotCount + 1) {
		blocked.Go(func() { s.assertEcho(s.newTransport(false), "/block", 1) })
		s.waitUntilBlocked(min(index+1, slotCount))
	}
	researcher, impostor := s.NewHTTPClient(t, pki.RoleResearcher, pki.RoleLedger).Transport.(*http.Transport), s.newTransport(false)
	for _, transport := range []*http.Transport{researcher, impostor} {
		transport.TLSClientConfig.NextProtos = []string{"http/1.1", protocol.CredentialALPN}
	}
	_, err := (&http.Client{Transport: impostor, Timeout: waitTimeout}).Get("https://" + s.address) //nolint:bodyclose // The request fails.
	require.Error(t, err)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	s.assertEcho(researcher, "/", 1)
	// A probe gets its alert without a free slot.
	probeConfig := &tls.Config{ServerName: protocol.LedgerServerName, NextProtos: []string{protocol.ProbeALPN}}
	_, err = tls.DialWithDialer(&net.Dialer{Timeout: waitTimeout}, "tcp", s.address, probeConfig)
	require.ErrorContains(t, err, "no application protocol")
	s.unblock()
	blocked.Wait()
}

func TestPipelinedRequestsOfAllKindsAreAnsweredInOrder(t *testing.T) {
	s := startServer(t, time.Hour)
	responses := bufio.NewReader(s.sendOverTLS(smallCallHeader + "Content-Length: 1\r\n\r\na" +
		strings.Replace(smallCallHeader, "/", "/repeat", 1) + "Content-Length: 1\r\n\r\nb" +
		smallCallHeader + "Transfer-Encoding: chunked\r\n\r\n1\r\nc\r\n0\r\n\r\n" +
		smallCallHeader + "Content-Length: 1\r\n\r\nd"))
	for _, expectedBody := range []string{"a", strings.Repeat("b", 100_000), "c", "d"} {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, expectedBody, string(body))
	}
}

func TestUnusualSmallCallsGetTheAnswersOfNetHTTP(t *testing.T) {
	s := startServer(t, time.Hour)
	for fields, expectedStatus := range map[string]string{
		"Content-Length: 1\r\nContent-Length: 2": "400", "Transfer-Encoding : chunked": "400", "Host: b": "400",
		"Transfer-Encoding: gzip": "501", "Content-Length: 1\r\nExpect: 100-continue": "100", "A: " + strings.Repeat("a", 20_000): "431",
	} {
		conn := s.sendOverTLS(smallCallHeader + fields + "\r\n\r\n")
		statusLine, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, statusLine, expectedStatus)
		_ = conn.Close()
	}
}

func TestPanicInASmallCallEndsOnlyItsConnection(t *testing.T) {
	s := startServer(t, time.Hour)
	response, _ := io.ReadAll(s.sendOverTLS(strings.Replace(smallCallHeader, "/", "/panic", 1) + "\r\n"))
	require.Empty(t, response)
	s.assertEcho(s.newTransport(false), "/", 1)
}
