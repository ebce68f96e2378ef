package httpserver_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestAnonymousHTTP2ClientGetsSmallBuffers(t *testing.T) {
	const frameHeaderBytes, settingBytes, initialWindowSize, maxFrameSize = 9, 6, 4, 5
	s := startServer(t, 0)
	config := s.newTransport(false).TLSClientConfig
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", s.address, config)
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	require.NoError(t, err)
	readFramePayload := func() []byte {
		header := make([]byte, frameHeaderBytes)
		_, err := io.ReadFull(conn, header)
		require.NoError(t, err)
		payload := make([]byte, binary.BigEndian.Uint32(header)>>8)
		_, err = io.ReadFull(conn, payload)
		require.NoError(t, err)
		return payload
	}
	settings := make(map[uint16]int)
	for payload := readFramePayload(); len(payload) > 0; payload = payload[settingBytes:] {
		settings[binary.BigEndian.Uint16(payload)] = int(binary.BigEndian.Uint32(payload[2:]))
	}
	require.Equal(t, 64<<10, settings[initialWindowSize])
	require.Equal(t, 16<<10, settings[maxFrameSize])
	require.LessOrEqual(t, int(binary.BigEndian.Uint32(readFramePayload())), 192<<10, "increment of the connection's window")
}

func TestAnonymousUploadsAboveTheMinimumRateDoNotKeepAllConnections(t *testing.T) {
	s := startServer(t, 0)
	for range slotCount {
		go func(conn net.Conn) {
			for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
				_, err = io.WriteString(conn, strings.Repeat("x", 500))
			}
		}(s.sendOverTLS(smallCallHeader + "Content-Length: 4000000\r\n\r\n"))
	}
	transport := s.newTransport(false)
	transport.TLSHandshakeTimeout = 0
	s.assertEcho(transport, "/", 100)
}

// startHandler returns a function that makes calls on one anonymous HTTP/2 connection.
func startHandler(t *testing.T, handler http.HandlerFunc) (get func(path string) *http.Response) {
	t.Parallel()
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	cluster := nodetest.NewCluster(t, 1, 1)
	server := httpserver.New(httpserver.Config{
		TLS: cluster.Ledgers[0].NewServerTLSConfig(), MaxConnectionCount: maxConnectionCount, Logger: slog.New(slog.DiscardHandler), Handler: handler,
	})
	go func() { assert.NoError(t, server.ServeListener(listener)) }()
	t.Cleanup(func() { _ = server.Close() })
	client := cluster.NewHTTPClient(t, "", pki.RoleLedger)
	client.Timeout = waitTimeout
	return func(path string) *http.Response {
		response, err := client.Get("https://" + listener.Addr().String() + path)
		require.NoError(t, err)
		require.Equal(t, 2, response.ProtoMajor)
		return response
	}
}

func TestEndingABlockedCallSparesAProtectedCallOnItsConnection(t *testing.T) {
	for name, endCall := range map[string]func(context.Context, *httpserver.Call){
		"timeout": func(ctx context.Context, call *httpserver.Call) { call.EndWhenBlocked(ctx, time.Second) },
		"eviction": func(ctx context.Context, call *httpserver.Call) {
			for ctx.Err() == nil && !call.EvictIfStalled() {
				time.Sleep(10 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			blockedCallEnded := make(chan struct{})
			get := startHandler(t, func(w http.ResponseWriter, r *http.Request) {
				call := httpserver.GetCall(r.Context())
				if r.URL.Path == "/protected" {
					defer call.ProtectConnection()()
					w.(http.Flusher).Flush()
					<-blockedCallEnded
					_, _ = io.WriteString(w, "receipt")
					return
				}
				defer close(blockedCallEnded)
				go endCall(r.Context(), call)
				for err := error(nil); err == nil; {
					_, err = w.Write(make([]byte, 1<<20))
				}
			})
			protected := get("/protected")
			defer protected.Body.Close()
			blocked := get("/blocked")
			defer blocked.Body.Close()
			body, err := io.ReadAll(protected.Body)
			require.NoError(t, err)
			require.Equal(t, "receipt", string(body))
			_, err = io.Copy(io.Discard, blocked.Body)
			require.Error(t, err)
		})
	}
}
