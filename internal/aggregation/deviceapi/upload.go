package deviceapi

import (
	"context"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// budgetTimeout is how long an upload waits for a block before it is refused.
	budgetTimeout = 10 * time.Second
	// maxUploadsPerTicket keeps one device from filling the budget. It allows for attempts that a broken link left behind.
	maxUploadsPerTicket = 4
)

func (s *session) receiveUpload(buffers *requestBuffers, r *route, size int) *protocol.Refusal {
	if refusal := buffers.readPrefix(min(size, protocol.MaxUploadHeaderSize)); refusal != nil {
		return refusal
	}
	if refusal := r.screenUpload(s.Handler, buffers.body, size); refusal != nil {
		return refusal
	}
	// An upload of one block is outside the budget, as the connection's own buffers are.
	if size > retention.BlockSize {
		return s.receiveLargeUpload(buffers, r)
	}
	prefixSize := len(buffers.body)
	buffers.body = slices.Grow(buffers.body, size-prefixSize)[:size]
	if refusal := buffers.readBody(buffers.body[prefixSize:]); refusal != nil {
		return refusal
	}
	return r.handleUpload(s.Handler, buffers.body)
}

func (s *session) receiveLargeUpload(buffers *requestBuffers, r *route) *protocol.Refusal {
	header, _ := r.parseUpload(buffers.body) // The handler has accepted this header.
	if !s.ticketUploads.TryAcquire(header.Ticket) {
		return round.RefuseOverload()
	}
	defer s.ticketUploads.Release(header.Ticket)
	reservation := s.uploadBudget.NewReservation(s.conn, int64(buffers.unreadSize))
	defer reservation.Release()
	payload := s.Retention.NewBuffer()
	defer payload.ReleaseBlocks()
	if refusal := s.readPayload(buffers, reservation, header.Payload, payload); refusal != nil {
		return refusal
	}
	return s.Handler.HandleParsedUpload(&header, payload)
}

// readPayload appends prefix and the rest of the body to payload. It takes each block only when the previous one is full.
func (s *session) readPayload(buffers *requestBuffers, reservation *admission.Reservation, prefix []byte, payload *retention.Buffer) *protocol.Refusal {
	for ; buffers.unreadSize > 0; prefix = nil {
		ctx, cancel := context.WithTimeout(s.ctx, budgetTimeout)
		err := reservation.Grow(ctx, retention.BlockSize)
		if cancel(); err != nil {
			return round.RefuseOverload()
		}
		part := payload.AppendPart(min(len(prefix)+buffers.unreadSize, retention.BlockSize))
		if refusal := buffers.readBody(part[copy(part, prefix):]); refusal != nil {
			return refusal
		}
	}
	return nil
}
