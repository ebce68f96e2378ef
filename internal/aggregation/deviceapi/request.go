package deviceapi

import (
	"fmt"
	"io"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxCheckInSize = 512
	maxUploadSize  = protocol.MaxUploadHeaderSize + tensor.MaxModelSize/2
	// minProxyRequestCount is the number of requests after which a connection counts as shared by many devices.
	minProxyRequestCount = 16
	// otherPath labels the metrics of requests that have no valid path.
	otherPath = "other"
)

func refuseMalformedRequest(message string) *protocol.Refusal {
	return &protocol.Refusal{Code: protocol.CodeMalformed, Message: message}
}

// refuseInterruptedRequest is retryable: the link is at fault, and the same bytes may succeed.
func refuseInterruptedRequest() *protocol.Refusal {
	return &protocol.Refusal{Code: protocol.CodeUnavailable, Message: "the connection stalled or closed during the request"}
}

// handleRequest reads one request, as far as it needs to, and decides it.
func (s *session) handleRequest(buffers *requestBuffers) (path string, selection round.Selection, refusal *protocol.Refusal) {
	buffers.unreadSize = -1
	if err := buffers.header.Read(buffers.reader); err != nil && buffers.input.hasFailed {
		return otherPath, selection, refuseInterruptedRequest()
	} else if err != nil {
		return otherPath, selection, refuseMalformedRequest(fmt.Sprintf("the request has no valid HTTP/1.1 header of at most %d bytes", maxHeaderSize))
	}
	r := findRoute(buffers.header.RequestURI())
	if r == nil || !buffers.header.IsPost() {
		return otherPath, selection, refuseMalformedRequest("expected POST " + protocol.CheckInPathV2 + " or POST " + protocol.UploadPathV2)
	}
	path, size, limit := r.path, buffers.header.ContentLength(), r.maxBodySize
	if size <= 0 {
		return path, selection, refuseMalformedRequest("the request needs a body and a Content-Length header")
	}
	if size <= maxUploadSize && !buffers.isContinueExpected() {
		buffers.unreadSize = size
	}
	if size > limit {
		return path, selection, &protocol.Refusal{Code: protocol.CodeTooLarge, Message: fmt.Sprintf("the body has %d bytes, above the limit of %d", size, limit)}
	}
	if buffers.unreadSize = size; buffers.isContinueExpected() {
		_, _ = io.WriteString(s.tls, "HTTP/1.1 100 Continue\r\n\r\n") // The next read reports a broken connection.
	}
	if r.handleUpload != nil {
		return path, selection, s.receiveUpload(buffers, r, size)
	}
	selection, refusal = s.checkIn(buffers, r, size)
	return path, selection, refusal
}

func (buffers *requestBuffers) isContinueExpected() bool {
	return len(buffers.header.Peek("Expect")) > 0
}

func (s *session) checkIn(buffers *requestBuffers, r *route, size int) (round.Selection, *protocol.Refusal) {
	if refusal := buffers.readPrefix(size); refusal != nil {
		return round.Selection{}, refusal
	}
	// Selecting a device that has left would waste a download and a member of the cohort.
	if s.conn.HasClientLeft() {
		return round.Selection{}, refuseInterruptedRequest()
	}
	// Under overload uploads go first, because their downloads are already paid
	// for. So is most of the cost of a check-in on a device's own connection.
	if s.servedCount >= minProxyRequestCount && s.conn.IsOverloaded() {
		return round.Selection{}, r.refuseExcessCheckIn(s.Handler, buffers.body)
	}
	return r.checkIn(s.Handler, s.ctx, buffers.body)
}
