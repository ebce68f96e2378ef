package client

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/valyala/bytebufferpool"
	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

var requestBuffers bytebufferpool.Pool

// buildDeviceRequest returns an HTTP request whose body is header followed by
// payload. It is contiguous, so that it
// fills whole TLS records. The caller returns it to requestBuffers.
func (c *Client) buildDeviceRequest(path string, reuse connectionReuse, header, payload []byte) *bytebufferpool.ByteBuffer {
	buffer := requestBuffers.Get()
	out := append(append(buffer.B, "POST "...), path...)
	out = append(out, " HTTP/1.1\r\nHost: "+protocol.AggregatorServerName+"\r\nContent-Type: application/octet-stream\r\nContent-Length: "...)
	out = strconv.AppendInt(out, int64(len(header)+len(payload)), 10)
	out = append(append(out, "\r\n"+protocol.ServerListHeader+": "...), c.directory.current.Load().tag...)
	if reuse.isLast {
		out = append(out, "\r\nConnection: close"...)
	} else if reuse.idleTime > 0 && c.options.Connections != Pooled {
		out = strconv.AppendInt(append(out, "\r\n"+protocol.IdleHeader+": "...), reuse.idleTime.Milliseconds(), 10)
	}
	buffer.B = append(append(append(out, "\r\n\r\n"...), header...), payload...)
	return buffer
}

// sendRequest sends checkIn followed by upload, of which one may be nil. It returns the body of a response with status 200.
func (d *Device) sendRequest(attempt *attemptContext, path string, checkIn []byte, upload *protocol.Upload, isLast bool) ([]byte, error) {
	header, payload := checkIn, []byte(nil)
	if upload != nil {
		fields := *upload
		fields.Payload = nil
		header, payload = fields.Append(slices.Grow(header, protocol.MaxUploadHeaderSize)), upload.Payload
	}
	request := d.client.buildDeviceRequest(path, connectionReuse{isLast, d.estimateIdleTime()}, header, payload)
	defer requestBuffers.Put(request)
	pool := &d.pool
	if attempt.link.isPooled {
		pool = &attempt.server.pool
	} else {
		defer d.finishRequest(d.startRequest(attempt))
	}
	stream, err := d.client.sendRequest(attempt, pool, request.B)
	if err != nil {
		return nil, err
	}
	message := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(message)
	body, err := readResponse(stream.Reader, message)
	stream.releaseConnection(err == nil && !message.ConnectionClose())
	if err != nil {
		return nil, fmt.Errorf("read response: %w", err)
	}
	d.client.directory.isOutageNew.Store(true)
	d.client.directory.learnServers(attempt.server, string(message.Header.Peek(protocol.ServerListHeader)))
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
