package limits

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
)

var (
	errInterrupted = rpcerror.NewUnavailable("the connection stalled or closed during the request")
	errCallerShare = rpcerror.NewUnavailable("the caller has too many calls of this kind in progress")
)

// Call holds what one call has taken from its pool, until its response is sent.
type Call struct {
	Policy
	*Pool

	// caller is empty until the call counts toward its caller's share.
	caller           string
	hasSlot, isLarge bool
	// HasBarrier is set once a read barrier has succeeded.
	HasBarrier        bool
	request, Response admission.Reservations
	// ArchivePosition is the highest Result.archive_position of the call's commands.
	ArchivePosition uint64
	// WaitsForMajority is set by protocol.WaitHeader.
	WaitsForMajority bool
	// Credential is nil unless the call needs that of a client role.
	Credential *fedfencev1.Credential
	// Lease holds the large request or response of a caller without a certificate.
	Lease admission.Lease
}

type callKey struct{}

// AttachCall returns a context for which GetCall returns call.
func AttachCall(ctx context.Context, call *Call) context.Context {
	return context.WithValue(ctx, callKey{}, call)
}

// GetCall returns a call without limits if ctx is not that of a request.
func GetCall(ctx context.Context) *Call {
	if call, found := ctx.Value(callKey{}).(*Call); found {
		return call
	}
	return &Call{Policy: Policy{Lane: NodeLane}, Pool: new(Pool)}
}

// ChargeCaller counts the call toward the share of the first caller who is authenticated for it.
func (c *Call) ChargeCaller(caller string) error {
	if c.caller != "" || c.callers == nil {
		return nil
	}
	if !c.callers.TryAcquire(caller, 1) {
		return errCallerShare
	}
	c.caller = caller
	return nil
}

// newReservation charges a credential's holder to its own share too, so that one holder fills only part of the pool.
func (c *Call) newReservation(holder admission.Holder, maxBytes int64) admission.Reservations {
	if c.isPublic || c.caller == "" {
		return admission.Reservations{c.Memory.NewReservation(holder, maxBytes)}
	}
	share, _ := c.callerMemory.LoadOrStore(c.caller, admission.NewBudget(c.Lane.MemoryBytes))
	maxBytes = min(maxBytes, c.Lane.MemoryBytes)
	return admission.Reservations{share.(*admission.Budget).NewReservation(holder, maxBytes), c.Memory.NewReservation(holder, maxBytes)}
}

func (c *Call) getQueueTimeout() time.Duration { return max(c.Timeout/2, QuorumTimeout) }

// waitInQueue returns errBusy if acquire takes half of the call's timeout. A consent write is never refused.
func (c *Call) waitInQueue(ctx context.Context, amount int64, acquire func(context.Context, int64) error) error {
	if c.Lane != ConsentLane {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.getQueueTimeout())
		defer cancel()
	}
	if acquire(ctx, amount) != nil {
		return rpcerror.ErrBusy
	}
	return nil
}

func (c *Call) AcquireSlot(ctx context.Context) (err error) {
	if c.Slots == nil || c.hasSlot {
		return nil
	}
	if !c.Slots.TryAcquire(1) {
		err = c.waitInQueue(ctx, 1, c.Slots.Acquire)
	}
	c.hasSlot = err == nil
	return err
}

func (c *Call) ReleaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.Slots.Release(1)
	}
}

// tryReserveResponse replaces the call's memory with that for a response of encodedBytes.
// If the pool lacks it, the call has none, and must pass missingBytes to awaitMemory.
func (c *Call) tryReserveResponse(ctx context.Context, encodedBytes int) (missingBytes int64, err error) {
	memoryBytes, holder := int64(encodedBytes)*ResponseMemoryFactor, admission.Holder(&c.Lease)
	if encodedBytes > SlotBytes && c.caller != "" && c.isPublic {
		if c.isLarge = c.isLarge || c.callers.TryAcquire(c.caller, largeCallCount); !c.isLarge {
			return 0, errCallerShare
		}
		memoryBytes = min(memoryBytes, c.Lane.MemoryBytes/2)
	} else if c.caller != "" {
		memoryBytes = min(memoryBytes, c.Lane.MemoryBytes)
	}
	if c.Response != nil && c.Response.TryShrink(memoryBytes) {
		return 0, nil
	}
	if c.releaseMemory(); c.Memory == nil || encodedBytes <= UnchargedBytes {
		return 0, nil
	}
	if !c.isPublic {
		holder = httpserver.GetCall(ctx)
	}
	if c.Response = c.newReservation(holder, memoryBytes); c.Response.TryGrow(memoryBytes) {
		return 0, nil
	}
	return memoryBytes, nil
}

// awaitMemory gives up the call's slot while it waits, so calls that need less memory still pass.
func (c *Call) awaitMemory(ctx context.Context, missingBytes int64) error {
	c.ReleaseSlot()
	if err := c.waitInQueue(ctx, missingBytes, c.Response.Grow); err != nil {
		return err
	}
	return c.AcquireSlot(ctx)
}

// ReserveResponse precedes the building of a response of up to encodedBytes.
func (c *Call) ReserveResponse(ctx context.Context, encodedBytes int) error {
	missingBytes, err := c.tryReserveResponse(ctx, encodedBytes)
	if missingBytes == 0 {
		return err
	}
	return c.awaitMemory(ctx, missingBytes)
}

func (c *Call) releaseMemory() {
	c.request.Release()
	c.Response.Release()
	c.request, c.Response = nil, nil
}

func (c *Call) ReleaseResources() {
	c.ReleaseSlot()
	c.releaseMemory()
}

func (c *Call) FinishCall() {
	if c.ReleaseResources(); c.caller != "" {
		c.callers.Release(c.caller, 1)
	}
	if c.isLarge {
		c.callers.Release(c.caller, largeCallCount)
	}
}

// BuildResponse calls build in a slot, and reserves the memory of its message. After an error the call holds neither.
func (c *Call) BuildResponse(ctx context.Context, build func() (connect.AnyResponse, error)) (response connect.AnyResponse, err error) {
	for err = c.AcquireSlot(ctx); err == nil && response == nil; {
		var missingBytes int64
		if response, err = build(); err == nil && c.Memory != nil {
			missingBytes, err = c.tryReserveResponse(ctx, proto.Size(response.Any().(proto.Message)))
		}
		if missingBytes == 0 {
			break
		}
		if c.isPublic && c.Lane.BeginsWithBarrier {
			response = nil // No share bounds the public's waiting reads, so they build their messages again.
		}
		err = c.awaitMemory(ctx, missingBytes)
	}
	if err != nil {
		c.ReleaseResources()
		return nil, err
	}
	return response, nil
}
