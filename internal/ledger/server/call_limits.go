package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
)

var (
	errInterrupted = newUnavailableError("the connection stalled or closed during the request")
	errCallerShare = newUnavailableError("the caller has too many calls of this kind in progress")
)

// admittedCall holds what one call has taken from its pool, until its response is sent.
type admittedCall struct {
	policy
	*pool

	// caller is empty until the call counts toward its caller's share.
	caller                       string
	hasSlot, hasBarrier, isLarge bool
	request, response            admission.Reservations
	// waitsForMajority is set by protocol.WaitHeader.
	waitsForMajority bool
	// credential is nil unless the call needs that of a client role.
	credential *fedfencev1.Credential
	// lease holds the large request or response of a caller without a certificate.
	lease admission.Lease
}

type admittedCallKey struct{}

// getAdmittedCall returns a call without limits if ctx is not that of a request.
func getAdmittedCall(ctx context.Context) *admittedCall {
	if call, found := ctx.Value(admittedCallKey{}).(*admittedCall); found {
		return call
	}
	return &admittedCall{policy: policy{lane: nodeLane}, pool: new(pool)}
}

// chargeCaller counts the call toward the share of the first caller who is authenticated for it.
func (c *admittedCall) chargeCaller(caller string) error {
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
func (c *admittedCall) newReservation(holder admission.Holder, maxBytes int64) admission.Reservations {
	if c.isPublic || c.caller == "" {
		return admission.Reservations{c.memory.NewReservation(holder, maxBytes)}
	}
	share, _ := c.callerMemory.LoadOrStore(c.caller, admission.NewBudget(c.lane.memoryBytes))
	maxBytes = min(maxBytes, c.lane.memoryBytes)
	return admission.Reservations{share.(*admission.Budget).NewReservation(holder, maxBytes), c.memory.NewReservation(holder, maxBytes)}
}

func (c *admittedCall) getQueueTimeout() time.Duration { return max(c.timeout/2, quorumTimeout) }

// waitInQueue returns errBusy if acquire takes half of the call's timeout. A consent write is never refused.
func (c *admittedCall) waitInQueue(ctx context.Context, amount int64, acquire func(context.Context, int64) error) error {
	if c.lane != consentLane {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.getQueueTimeout())
		defer cancel()
	}
	if acquire(ctx, amount) != nil {
		return errBusy
	}
	return nil
}

func (c *admittedCall) acquireSlot(ctx context.Context) (err error) {
	if c.slots == nil || c.hasSlot {
		return nil
	}
	if !c.slots.TryAcquire(1) {
		err = c.waitInQueue(ctx, 1, c.slots.Acquire)
	}
	c.hasSlot = err == nil
	return err
}

func (c *admittedCall) releaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.slots.Release(1)
	}
}

// tryReserveResponse replaces the call's memory with that for a response of encodedBytes.
// If the pool lacks it, the call has none, and must pass missingBytes to awaitMemory.
func (c *admittedCall) tryReserveResponse(ctx context.Context, encodedBytes int) (missingBytes int64, err error) {
	memoryBytes, holder := int64(encodedBytes)*responseMemoryFactor, admission.Holder(&c.lease)
	if encodedBytes > slotBytes && c.caller != "" && c.isPublic {
		if c.isLarge = c.isLarge || c.callers.TryAcquire(c.caller, largeCallCount); !c.isLarge {
			return 0, errCallerShare
		}
		memoryBytes = min(memoryBytes, c.lane.memoryBytes/2)
	} else if c.caller != "" {
		memoryBytes = min(memoryBytes, c.lane.memoryBytes)
	}
	if c.response != nil && c.response.TryShrink(memoryBytes) {
		return 0, nil
	}
	if c.releaseMemory(); c.memory == nil || encodedBytes <= unchargedBytes {
		return 0, nil
	}
	if !c.isPublic {
		holder = httpserver.GetCall(ctx)
	}
	if c.response = c.newReservation(holder, memoryBytes); c.response.TryGrow(memoryBytes) {
		return 0, nil
	}
	return memoryBytes, nil
}

// awaitMemory gives up the call's slot while it waits, so calls that need less memory still pass.
func (c *admittedCall) awaitMemory(ctx context.Context, missingBytes int64) error {
	c.releaseSlot()
	if err := c.waitInQueue(ctx, missingBytes, c.response.Grow); err != nil {
		return err
	}
	return c.acquireSlot(ctx)
}

// reserveResponse precedes the building of a response of up to encodedBytes.
func (c *admittedCall) reserveResponse(ctx context.Context, encodedBytes int) error {
	missingBytes, err := c.tryReserveResponse(ctx, encodedBytes)
	if missingBytes == 0 {
		return err
	}
	return c.awaitMemory(ctx, missingBytes)
}

func (c *admittedCall) releaseMemory() {
	c.request.Release()
	c.response.Release()
	c.request, c.response = nil, nil
}

func (c *admittedCall) releaseResources() {
	c.releaseSlot()
	c.releaseMemory()
}

func (c *admittedCall) finishCall() {
	if c.releaseResources(); c.caller != "" {
		c.callers.Release(c.caller, 1)
	}
	if c.isLarge {
		c.callers.Release(c.caller, largeCallCount)
	}
}

// readWithinMemory is for a read whose size only its rows can tell. Whenever the read
// exceeds its memory, it ends, reserves more and begins again. At most it gets the whole pool.
func readWithinMemory[T any](ctx context.Context, s *server, read func(*reader.Reader) (T, error)) (T, error) {
	call := getAdmittedCall(ctx)
	for maxBytes := slotBytes; int64(maxBytes)*responseMemoryFactor < call.lane.memoryBytes; {
		value, err := read(s.ledger.LimitRowBytes(maxBytes))
		if !errors.Is(err, reader.ErrRowBytes) {
			return value, err
		}
		maxBytes *= 4
		if err := call.reserveResponse(ctx, maxBytes); err != nil {
			return *new(T), err
		}
	}
	return read(s.ledger.Reader)
}

// sendMessage builds and sends one message of a stream, with the slot and the memory of a unary call.
func sendMessage[T any](ctx context.Context, s *server, stream *connect.ServerStream[T], build func(*T) error) error {
	defer getAdmittedCall(ctx).releaseResources()
	response, err := s.buildWithSegments(ctx, func() (connect.AnyResponse, error) {
		message := new(T)
		return connect.NewResponse(message), build(message)
	})
	if err != nil {
		return err
	}
	return stream.Send(response.Any().(*T))
}

// buildWithSegments is buildResponse, and holds no slot while it fetches a segment that build lacks.
func (s *server) buildWithSegments(ctx context.Context, build func() (connect.AnyResponse, error)) (response connect.AnyResponse, err error) {
	err = s.runWithSegments(ctx, func() (err error) {
		response, err = getAdmittedCall(ctx).buildResponse(ctx, build)
		return err
	})
	return response, err
}

// buildResponse calls build in a slot, and reserves the memory of its message. After an error the call holds neither.
func (c *admittedCall) buildResponse(ctx context.Context, build func() (connect.AnyResponse, error)) (response connect.AnyResponse, err error) {
	for err = c.acquireSlot(ctx); err == nil && response == nil; {
		var missingBytes int64
		if response, err = build(); err == nil && c.memory != nil {
			missingBytes, err = c.tryReserveResponse(ctx, proto.Size(response.Any().(proto.Message)))
		}
		if missingBytes == 0 {
			break
		}
		if c.isPublic && c.lane.beginsWithBarrier {
			response = nil // No share bounds the public's waiting reads, so they build their messages again.
		}
		err = c.awaitMemory(ctx, missingBytes)
	}
	if err != nil {
		c.releaseResources()
		return nil, err
	}
	return response, nil
}

func isConsentWrite(procedure string) bool {
	return procedure == rpc.PatientServiceWriteProcedure || procedure == rpc.PatientServiceWriteBatchProcedure
}
