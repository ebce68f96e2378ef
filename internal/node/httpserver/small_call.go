package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/vuong-health-commons/fedfence/internal/base/poller"
)

const (
	// maxSmallCallBytes bounds the header and the body of a request that a session serves itself.
	maxSmallCallBytes = 4 << 10
	// The session ticket shares a packet with the first response. Until then it holds one of the
	// poller's buffers, so it is sent at once while more than maxCoalescingCallCount calls are in progress.
	maxCoalescingCallCount = 256
)

var (
	headerEnd = []byte("\r\n\r\n")
	readers   = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxSmallCallBytes) }}
)

func borrowReader(source io.Reader) *bufio.Reader {
	reader := readers.Get().(*bufio.Reader)
	reader.Reset(source)
	return reader
}

func returnReader(reader *bufio.Reader) {
	reader.Reset(nil)
	readers.Put(reader)
}

// serveSmallCalls answers the requests of an anonymous HTTP/1.1 client until the connection is idle or ends.
// At the first request that is not a small call, malformed ones included, net/http takes over.
func (c *connection) serveSmallCalls() error {
	input := borrowReader(c.tls)
	defer returnReader(input)
	for {
		c.socket.MarkIdle()
		if _, err := input.Peek(1); errors.Is(err, poller.ErrIdle) {
			return nil
		} else if err != nil {
			return err
		}
		c.socket.MarkBusy()
		received, _ := input.Peek(input.Buffered())
		request, headerSize := parseSmallCall(received)
		if request == nil {
			return c.passToHTTPServer(resumedConn{c.tls, io.MultiReader(bytes.NewReader(bytes.Clone(received)), c.tls)})
		}
		message, err := input.Peek(headerSize + int(request.ContentLength))
		if err != nil {
			return err
		}
		request.Body = io.NopCloser(bytes.NewReader(message[headerSize:]))
		if err := c.answerCall(request); err != nil {
			return err
		}
		_, _ = input.Discard(len(message)) // These bytes are buffered.
	}
}

// parseSmallCall returns nil unless received begins with the whole header of a small unary call.
func parseSmallCall(received []byte) (request *http.Request, headerSize int) {
	if headerSize = bytes.Index(received, headerEnd) + len(headerEnd); headerSize < len(headerEnd) {
		return nil, 0
	}
	header := borrowReader(bytes.NewReader(received[:headerSize]))
	defer returnReader(header)
	request, err := http.ReadRequest(header)
	if err != nil || header.Buffered() > 0 || request.Method != http.MethodPost || request.Proto != "HTTP/1.1" || request.Host == "" ||
		request.ContentLength < 0 || request.ContentLength > int64(maxSmallCallBytes-headerSize) {
		return nil, 0
	}
	for name := range request.Header {
		// ReadRequest leaves it to the server to reject a space in a name.
		if name == "Expect" || strings.Contains(name, " ") {
			return nil, 0
		}
	}
	// The other content types of Connect and gRPC need trailers or streaming.
	if contentType := request.Header.Get("Content-Type"); contentType != "application/proto" && contentType != "application/json" {
		return nil, 0
	}
	return request, headerSize
}

// answerCall returns an error if the connection must close.
func (c *connection) answerCall(request *http.Request) error {
	if c.server.callCount.Load() > maxCoalescingCallCount {
		if err := c.socket.Flush(); err != nil {
			return err
		}
	}
	ctx, cancel := c.socket.NewContext()
	defer cancel()
	response := newResponseWriter(c.tls, request.Close)
	c.server.handler.ServeHTTP(response, request.WithContext(context.WithValue(ctx, connectionKey{}, c)))
	if err := response.finishResponse(); err != nil {
		return err
	}
	if request.Close {
		return errors.Join(net.ErrClosed, c.tls.CloseWrite())
	}
	return c.socket.Flush()
}

// resumedConn is a TLS connection from which a session has read the start of input.
type resumedConn struct {
	net.Conn
	input io.Reader
}

func (c resumedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c resumedConn) NetConn() net.Conn { return c.Conn }
