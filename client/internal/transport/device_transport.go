package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/valyala/bytebufferpool"
	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

var requestBuffers bytebufferpool.Pool

// DeviceRequest is a request to an aggregator.
type DeviceRequest struct {
	Path string
	// IsLast and IdleTime describe the device's next request. IdleTime is the value of protocol.IdleHeader, or 0 if it is unknown.
	IsLast   bool
	IdleTime time.Duration
	// Key, unless nil, authenticates a connection that supports it. It is set if the body would otherwise need a signature.
	Key protocol.Signer
	// EncodeBody returns the two parts of the body, for a connection that is or is not authenticated.
	EncodeBody func(isAuthenticated bool) (header, payload []byte, err error)
}

// authenticateConnection returns the value of protocol.DeviceHeader, or nil if the request has none.
func (c *connection) authenticateConnection(key protocol.Signer) ([]byte, error) {
	conn, isCertified := c.Conn.(*tls.Conn)
	if !isCertified || c.chain != nil || key == nil {
		return nil, nil
	}
	state := conn.ConnectionState()
	if state.NegotiatedProtocol != protocol.DeviceALPN {
		return nil, nil
	}
	secrets, err := protocol.ExportConnectionSecrets(&state)
	if err != nil {
		return nil, err
	}
	c.chainKey = &secrets.ChainKey
	c.chain = &TicketChain{Server: c.server.Name, RevokedCount: c.version.revokedCount, Sequence: c.version.sequence, StartTimeMs: time.Now().UnixMilli()}
	return secrets.SignConnection(c.server.anchor.cluster.ID, key)
}

// writeDeviceRequest makes one write, so that the request fills whole TLS records.
func (t *Transport) writeDeviceRequest(conn *connection, request *DeviceRequest) error {
	signature, err := conn.authenticateConnection(request.Key)
	if err != nil {
		return MarkFinal(err)
	}
	header, payload, err := request.EncodeBody(conn.chain != nil)
	if err != nil {
		return MarkFinal(err)
	}
	buffer := requestBuffers.Get()
	defer requestBuffers.Put(buffer)
	out := append(append(buffer.B, "POST "...), request.Path...)
	out = append(out, " HTTP/1.1\r\nHost: "+protocol.AggregatorServerName+"\r\nContent-Type: application/octet-stream\r\nContent-Length: "...)
	out = strconv.AppendInt(out, int64(len(header)+len(payload)), 10)
	out = append(append(out, "\r\n"+protocol.ServerListHeader+": "...), t.Directory.current.Load().tag...)
	if signature != nil {
		out = append(append(out, "\r\n"+protocol.DeviceHeader+": "...), signature...)
	}
	if request.IsLast {
		out = append(out, "\r\nConnection: close"...)
	} else if request.IdleTime > 0 && !t.options.IsPooled {
		out = strconv.AppendInt(append(out, "\r\n"+protocol.IdleHeader+": "...), request.IdleTime.Milliseconds(), 10)
	}
	buffer.B = append(append(append(out, "\r\n\r\n"...), header...), payload...)
	_, _ = conn.Write(buffer.B)
	return nil
}

// SendDeviceRequest returns the body of a response with status 200.
func (t *Transport) SendDeviceRequest(attempt *AttemptContext, pool *ConnectionPool, request *DeviceRequest) ([]byte, error) {
	stream, err := t.sendRequest(attempt, pool, func(conn *connection) error { return t.writeDeviceRequest(conn, request) })
	if err != nil {
		return nil, err
	}
	message := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(message)
	body, err := readResponse(stream.Reader, message)
	stream.conn.receiveTicket(attempt.Link, message.Header.Peek(protocol.TicketHeader))
	attempt.chain = stream.conn.chain
	stream.releaseConnection(err == nil && !message.ConnectionClose())
	if err != nil {
		return nil, fmt.Errorf("read response: %w", err)
	}
	t.Directory.PostponeDiscovery()
	t.Directory.readServerList(attempt, string(message.Header.Peek(protocol.ServerListHeader)))
	if message.StatusCode() != fasthttp.StatusOK {
		return nil, parseRefusal(message.StatusCode(), body)
	}
	return body, nil
}

// readResponse reads the header into message, and returns a body that the caller owns.
func readResponse(reader *bufio.Reader, message *fasthttp.Response) ([]byte, error) {
	if err := message.Header.Read(reader); err != nil {
		return nil, err
	}
	length := message.Header.ContentLength()
	if length > MaxResponseBytes {
		return nil, fmt.Errorf("body has %d bytes, above the limit of %d", length, MaxResponseBytes)
	}
	if length < 0 {
		err := message.ReadBody(reader, MaxResponseBytes)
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
