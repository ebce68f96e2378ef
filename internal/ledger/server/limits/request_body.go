package limits

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
)

// An anonymous body keeps its lease while it arrives at a rate that transfers all of it in leasedBodyDuration.
// That is below the time for which a batch waits for memory.
const leasedBodyDuration = 10 * time.Second

func (c *Call) WrapBody(r *http.Request) io.ReadCloser {
	body, maxBytes := &requestBody{ReadCloser: r.Body, ctx: r.Context(), call: c, transfer: httpserver.GetCall(r.Context())}, int64(c.MaxRequestBytes)
	if r.ContentLength >= 0 {
		maxBytes = min(maxBytes, r.ContentLength)
	}
	if c.Memory != nil && maxBytes > UnchargedBytes {
		body.maxBytes = maxBytes
		c.request = c.newReservation(body, maxBytes*requestMemoryFactor)
	}
	return body
}

// requestBody makes the failure of a transfer retryable, and charges bytes to the call's reservation, if any, as they arrive.
type requestBody struct {
	io.ReadCloser
	ctx      context.Context
	call     *Call
	transfer *httpserver.Call
	maxBytes int64
	hasLease bool
	// isCharging is set while the body may wait for memory, which is not its client's fault.
	isCharging atomic.Bool
}

// EvictIfStalled implements admission.Holder.
func (b *requestBody) EvictIfStalled() bool {
	return !b.isCharging.Load() && b.transfer.EvictIfStalled()
}

// EvictIfExpired implements admission.LeaseHolder. The lease covers an anonymous body until it is complete.
func (b *requestBody) EvictIfExpired() bool {
	return !b.isCharging.Load() && b.call.Lease.EvictIfExpired()
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return 0, errInterrupted
	case count > 0 && b.call.request != nil && b.chargeBytes(int64(count)) != nil:
		return 0, rpcerror.ErrBusy
	case err != nil:
		b.call.Lease.EndTransfer()
	case b.call.request != nil && b.call.isPublic && !b.hasLease:
		b.hasLease = true
		var cancel context.CancelFunc
		b.ctx, cancel = context.WithCancel(b.ctx)
		b.call.Lease.BeginTransfer(func() { cancel(); b.transfer.EvictCall() })
	}
	return count, err
}

// chargeBytes leaves an anonymous connection evictable while it waits, because nothing shows that the client will complete the request.
func (b *requestBody) chargeBytes(byteCount int64) error {
	if err := b.ctx.Err(); err != nil {
		return err
	}
	b.call.Lease.ExtendTransfer(leasedBodyDuration / time.Duration(b.maxBytes) * time.Duration(byteCount))
	memoryBytes := byteCount * requestMemoryFactor
	if b.call.Lane == ConsentLane {
		if b.call.request.TryGrow(memoryBytes) {
			return nil
		}
		if !b.transfer.TryPauseBody() {
			return rpcerror.ErrBusy
		}
		defer b.transfer.ResumeBody()
	}
	b.isCharging.Store(true)
	defer func(startTime time.Time) {
		b.call.Lease.ExtendTransfer(time.Since(startTime))
		b.isCharging.Store(false)
	}(time.Now())
	if b.call.isPublic {
		b.transfer.BeginWait()
		defer b.transfer.EndWait()
	}
	ctx, cancel := context.WithTimeout(b.ctx, b.call.getQueueTimeout())
	defer cancel()
	return b.call.request.Grow(ctx, memoryBytes)
}
