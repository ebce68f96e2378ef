package client

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"sync"

	"github.com/valyala/bytebufferpool"
	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

var (
	requestBuffers  bytebufferpool.Pool
	responseReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

// buildDeviceRequest returns an HTTP request whose body is header followed by
// payload. It is the same for every aggregator, and contiguous, so that it
// fills whole TLS records. The caller returns it to requestBuffers.
func buildDeviceRequest(path string, closeConnection bool, header, payload []byte) *bytebufferpool.ByteBuffer {
	buffer := requestBuffers.Get()
	out := append(append(buffer.B, "POST "...), path...)
	out = append(out, " HTTP/1.1\r\nHost: "+protocol.AggregatorServerName+"\r\nContent-Type: application/octet-stream\r\nContent-Length: "...)
	out = strconv.AppendInt(out, int64(len(header)+len(payload)), 10)
	if closeConnection {
		out = append(out, "\r\nConnection: close"...)
	}
	buffer.B = append(append(append(out, "\r\n\r\n"...), header...), payload...)
	return buffer
}

// deviceResponse is the outcome of one exchange with an aggregator.
type deviceResponse struct {
	// body is set after status 200.
	body []byte
	// conn is nil unless it can carry another request, in which case the receiver owns it.
	conn *connection
	// started reports whether any byte of the response arrived.
	started bool
}

// sendDeviceRequest takes ownership of kept, which is an earlier connection to
// the attempt's server or nil. It returns a connection only to a per-device
// attempt that succeeds.
func (c *Client) sendDeviceRequest(attempt *attemptContext, kept *connection, request []byte) ([]byte, *connection, error) {
	attempt.extendTimeout(len(request))
	if attempt.session == nil {
		pool := attempt.server.pool
		response, err := c.exchangeOrRedial(attempt, pool.takeConnection(), &c.pooledAggregatorSession, request)
		pool.returnConnection(response.conn)
		return response.body, nil, err
	}
	response, err := c.exchangeOrRedial(attempt, kept, attempt.session, request)
	if err != nil && response.conn != nil {
		response.conn.closeSocket()
		response.conn = nil
	}
	return response.body, response.conn, err
}

// exchangeOrRedial replaces a reused connection that the server has closed,
// which it may do at any time between requests. That is not a failed attempt.
func (c *Client) exchangeOrRedial(attempt *attemptContext, reused *connection, session *sessionCache, request []byte) (deviceResponse, error) {
	if reused != nil {
		response, err := exchangeMessages(attempt, reused, request)
		if response.started || attempt.Err() != nil {
			return response, err
		}
	}
	conn, err := c.dialTLS(attempt, attempt.server.Address, c.aggregatorTLS, session)
	if err != nil {
		return deviceResponse{}, err
	}
	return exchangeMessages(attempt, conn, request)
}

// exchangeMessages closes conn unless it returns it in the response.
func exchangeMessages(attempt *attemptContext, conn *connection, request []byte) (response deviceResponse, err error) {
	reader := responseReaders.Get().(*bufio.Reader)
	reader.Reset(timeoutExtendingReader{conn, attempt})
	message := fasthttp.AcquireResponse()
	stopClosing := context.AfterFunc(attempt, conn.closeSocket)
	reusable := false
	defer func() {
		if stopClosing() && reusable {
			response.conn = conn
		} else {
			conn.closeSocket()
		}
		fasthttp.ReleaseResponse(message)
		reader.Reset(nil)
		responseReaders.Put(reader)
	}()

	// A write error shows again in the read, unless the server answered before it closed.
	_, _ = conn.Write(request)
	if _, err := reader.Peek(1); err != nil {
		return response, fmt.Errorf("read response: %w", err)
	}
	response.started = true
	body, err := readResponse(reader, message)
	if err != nil {
		return response, fmt.Errorf("read response: %w", err)
	}
	reusable = !message.ConnectionClose() && reader.Buffered() == 0 && conn.socket.Flush() == nil
	if message.StatusCode() != fasthttp.StatusOK {
		return response, parseRefusal(message.StatusCode(), body)
	}
	response.body = body
	return response, nil
}

// readResponse reads the header into message, and returns a body that the caller owns.
func readResponse(reader *bufio.Reader, message *fasthttp.Response) ([]byte, error) {
	if err := message.Header.Read(reader); err != nil {
		return nil, err
	}
	length := message.Header.ContentLength()
	if length > maxResponseBytes {
		return nil, fmt.Errorf("body has %d bytes, above the limit of %d", length, maxResponseBytes)
	}
	if length < 0 {
		err := message.ReadBody(reader, maxResponseBytes)
		return message.SwapBody(nil), err
	}
	body := make([]byte, length)
	_, err := io.ReadFull(reader, body)
	return body, err
}

// parseRefusal returns a *protocol.Refusal, or a retryable error for a response
// that no aggregator wrote, such as a proxy's error page.
func parseRefusal(status int, body []byte) error {
	refusal := new(protocol.Refusal)
	if err := json.Unmarshal(body, refusal); err != nil || refusal.Code == "" {
		return fmt.Errorf("response has HTTP status %d and a body that is not a refusal: %.80q", status, body)
	}
	return refusal
}
