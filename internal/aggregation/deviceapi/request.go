package deviceapi

import (
	"fmt"
	"io"
	"math"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxUploadSize  = protocol.MaxUploadHeaderSize + tensor.MaxModelSize/2
	maxRequestSize = protocol.SessionLengthSize + math.MaxUint16 + maxUploadSize
	// otherPath labels the metrics of requests that have no valid path.
	otherPath = "other"
)

func refuseMalformedRequest(message string) *protocol.Refusal {
	return &protocol.Refusal{Code: protocol.CodeMalformed, Message: message}
}

func refuseLargeBody(size, limit int) *protocol.Refusal {
	return &protocol.Refusal{Code: protocol.CodeTooLarge, Message: fmt.Sprintf("the body has %d bytes, above the limit of %d", size, limit)}
}

// refuseInterruptedRequest is retryable: the link is at fault, and the same bytes may succeed.
func refuseInterruptedRequest() *protocol.Refusal {
	return &protocol.Refusal{Code: protocol.CodeUnavailable, Message: "the connection stalled or closed during the request"}
}

// handleRequest reads one request, as far as it needs to, and decides it.
func (s *session) handleRequest(buffers *requestBuffers) (path string, reply round.Reply, refusal *protocol.Refusal) {
	buffers.unreadSize, buffers.isLastRequest = -1, false
	if err := buffers.header.Read(buffers.reader); err != nil && buffers.input.hasFailed {
		return otherPath, reply, refuseInterruptedRequest()
	} else if err != nil {
		return otherPath, reply, refuseMalformedRequest(fmt.Sprintf("the request has no valid HTTP/1.1 header of at most %d bytes", maxHeaderSize))
	}
	r := findRoute(buffers.header.RequestURI())
	if r == nil || !buffers.header.IsPost() {
		return otherPath, reply, refuseMalformedRequest("expected POST " + protocol.SessionPath + " or POST " + protocol.UploadPath)
	}
	path, size, limit := r.path, buffers.header.ContentLength(), r.maxBodySize
	if size <= 0 {
		return path, reply, refuseMalformedRequest("the request needs a body and a Content-Length header")
	}
	if size <= maxRequestSize && !buffers.isContinueExpected() {
		buffers.unreadSize = size
	}
	if size > limit {
		buffers.isLastRequest = len(buffers.header.Peek(protocol.DeviceHeader)) > 0
		return path, reply, refuseLargeBody(size, limit)
	}
	if buffers.unreadSize = size; buffers.isContinueExpected() {
		_, _ = io.WriteString(s.tls, "HTTP/1.1 100 Continue\r\n\r\n") // The next read reports a broken connection.
	}
	if refusal = s.authenticateConnection(buffers); refusal != nil {
		// The client would send its next request without a proof.
		buffers.isLastRequest = true
		return path, reply, refusal
	}
	reply, refusal = r.receiveBody(s, buffers)
	return path, reply, refusal
}

func (buffers *requestBuffers) isContinueExpected() bool {
	return len(buffers.header.Peek("Expect")) > 0
}
