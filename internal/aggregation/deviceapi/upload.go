package deviceapi

import (
	"bytes"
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
	// uploadLeaseTime is how long an upload keeps its memory although another study needs it. It is well below budgetTimeout.
	uploadLeaseTime = 3 * time.Second
	// maxUploadsPerMandate keeps one patient from filling the budget. It allows for attempts that a broken link left behind.
	maxUploadsPerMandate = 4
	// maxReceiveWindowSize is what a link of 400 Mbit/s delivers between two polls.
	maxReceiveWindowSize = 1 << 20
)

func (s *session) receiveUpload(buffers *requestBuffers) *protocol.Refusal {
	size := buffers.unreadSize
	if refusal := buffers.readPrefix(min(size, protocol.MaxUploadHeaderSize)); refusal != nil {
		return refusal
	}
	if refusal := s.Handler.ScreenUpload(buffers.body, size); refusal != nil {
		return refusal
	}
	// An upload of one block is outside the budget, as the connection's own buffers are.
	if size > retention.BlockSize {
		return s.receiveLargeUpload(buffers)
	}
	prefixSize := len(buffers.body)
	buffers.body = slices.Grow(buffers.body, size-prefixSize)[:size]
	if refusal := buffers.readBody(buffers.body[prefixSize:]); refusal != nil {
		return refusal
	}
	upload := s.parseUpload(buffers)
	return s.Handler.HandleParsedUpload(&upload, retention.WrapBytes(upload.Payload))
}

// parseUpload requires a header that the handler has accepted.
func (s *session) parseUpload(buffers *requestBuffers) protocol.Upload {
	upload, _ := protocol.ParseUpload(buffers.body)
	upload.ConnectionDevice = s.chain.Owner
	return upload
}

// mandateKey includes the round, so that the attempts of an ended round block none of the next.
type mandateKey struct {
	study, mandate uint32
	round          uint64
}

// uploadHolder also yields the memory of an upload that can no longer be accepted, because its round or its mandate has ended.
type uploadHolder struct {
	*session
	prefix    []byte
	bodySize  int
	studyID   uint32
	startTime time.Time
}

// EvictIfExpired implements admission.LeaseHolder, so that one study's slow uploads do not stop another study.
func (h uploadHolder) EvictIfExpired() bool {
	if time.Since(h.startTime) < uploadLeaseTime || !h.studyUsage.exceedsShare(h.studyID) {
		return false
	}
	h.conn.EvictConnection()
	return true
}

func (h uploadHolder) EvictIfStalled() bool {
	if refusal := h.Handler.ScreenUpload(h.prefix, h.bodySize); refusal == nil || refusal.IsRetryable() {
		return h.conn.EvictIfStalled()
	}
	h.conn.EvictConnection()
	return true
}

func (s *session) receiveLargeUpload(buffers *requestBuffers) *protocol.Refusal {
	header := s.parseUpload(buffers)
	mandate := mandateKey{header.Study, header.Mandate, header.Round}
	if !s.mandateUploads.TryAcquire(mandate, 1) {
		return round.RefuseOverload()
	}
	defer s.mandateUploads.Release(mandate, 1)
	holder := uploadHolder{s, bytes.Clone(buffers.body), len(buffers.body) + buffers.unreadSize, header.Study, time.Now()}
	reservation := s.uploadBudget.NewReservation(holder, int64(buffers.unreadSize))
	defer reservation.Release()
	// The socket of an upload that waits for the budget must not buffer it instead.
	if !s.uploadBudget.IsHalfFull() {
		s.conn.GrowReceiveWindow(min(buffers.unreadSize, maxReceiveWindowSize))
	}
	payload := s.Retention.NewBuffer()
	defer payload.ReleaseBlocks()
	refusal := s.readPayload(buffers, reservation, &header, payload)
	if s.studyUsage.addUsage(header.Study, -payload.GetSize(), 0); refusal != nil {
		return refusal
	}
	return s.Handler.HandleParsedUpload(&header, payload)
}

// readPayload appends the payload's prefix in header and the rest of the body to payload. It takes each block only when the previous one is full.
func (s *session) readPayload(buffers *requestBuffers, reservation *admission.Reservation, header *protocol.Upload, payload *retention.Buffer) *protocol.Refusal {
	for prefix := header.Payload; buffers.unreadSize > 0; prefix = nil {
		if !reservation.TryGrow(retention.BlockSize) {
			ctx, cancel := context.WithTimeout(s.ctx, budgetTimeout)
			s.studyUsage.addUsage(header.Study, 0, 1)
			err := reservation.Grow(ctx, retention.BlockSize)
			s.studyUsage.addUsage(header.Study, 0, -1)
			if cancel(); err != nil {
				return round.RefuseOverload()
			}
		}
		part := payload.AppendPart(min(len(prefix)+buffers.unreadSize, retention.BlockSize))
		s.studyUsage.addUsage(header.Study, len(part), 0)
		if refusal := buffers.readBody(part[copy(part, prefix):]); refusal != nil {
			return refusal
		}
	}
	return nil
}
