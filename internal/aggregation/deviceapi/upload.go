package deviceapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// chunkSize is the step in which an upload takes memory. An upload of one chunk is
	// outside the budget, as the connection's own buffers are.
	chunkSize = 32 << 10
	// budgetTimeout is how long an upload waits for a chunk before it is refused.
	budgetTimeout = 10 * time.Second
	// maxUploadsPerTicket keeps one device from filling the budget. It allows for attempts that a broken link left behind.
	maxUploadsPerTicket = 4
)

var (
	chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}
	// bodyPool has the buffers in which complete uploads are joined. Each is in use only while a core verifies it.
	bodyPool = sync.Pool{New: func() any { return new([]byte) }}
)

func (s *session) receiveUpload(buffers *requestBuffers, r *route, size int) *protocol.Refusal {
	if refusal := buffers.readPrefix(min(size, protocol.MaxUploadHeaderSize)); refusal != nil {
		return refusal
	}
	if refusal := r.screenUpload(s.Handler, buffers.body, size); refusal != nil {
		return refusal
	}
	if size > chunkSize {
		return s.receiveLargeUpload(buffers, r, size)
	}
	prefixSize := len(buffers.body)
	buffers.body = slices.Grow(buffers.body, size-prefixSize)[:size]
	if refusal := buffers.readBody(buffers.body[prefixSize:]); refusal != nil {
		return refusal
	}
	return r.handleUpload(s.Handler, buffers.body)
}

func (s *session) receiveLargeUpload(buffers *requestBuffers, r *route, size int) *protocol.Refusal {
	header, _ := r.parseUpload(buffers.body) // The handler has accepted this header.
	if !s.ticketUploads.TryAcquire(header.Ticket) {
		return round.RefuseOverload()
	}
	defer s.ticketUploads.Release(header.Ticket)
	reservation := s.uploadBudget.NewReservation(s.conn, int64(buffers.unreadSize))
	defer reservation.Release()
	body, refusal := s.readChunks(buffers, reservation, size)
	if refusal != nil {
		return refusal
	}
	defer bodyPool.Put(body)
	return r.handleUpload(s.Handler, *body)
}

// readChunks reads the rest of the body, and returns all of it in a buffer of bodyPool.
func (s *session) readChunks(buffers *requestBuffers, reservation *admission.Reservation, size int) (*[]byte, *protocol.Refusal) {
	var chunks []*[chunkSize]byte
	defer func() {
		for _, chunk := range chunks {
			chunkPool.Put(chunk)
		}
	}()
	for buffers.unreadSize > 0 {
		ctx, cancel := context.WithTimeout(s.ctx, budgetTimeout)
		err := reservation.Grow(ctx, chunkSize)
		if cancel(); err != nil {
			return nil, round.RefuseOverload()
		}
		chunk := chunkPool.Get().(*[chunkSize]byte)
		chunks = append(chunks, chunk)
		if refusal := buffers.readBody(chunk[:min(buffers.unreadSize, chunkSize)]); refusal != nil {
			return nil, refusal
		}
	}
	body := bodyPool.Get().(*[]byte)
	*body = append(slices.Grow((*body)[:0], size), buffers.body...)
	for _, chunk := range chunks {
		*body = append(*body, chunk[:min(size-len(*body), chunkSize)]...)
	}
	return body, nil
}
