package server

import (
	"context"
	"errors"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	// A message of at most unchargedBytes bypasses the budgets, so that single writes never wait for one.
	unchargedBytes = smallRequestBytes
	// publicBudgetBytes bounds the memory of large requests of public procedures, and separately that of their responses.
	publicBudgetBytes = 128 << 20
	// roleBudgetBytes bounds the memory of the other responses to each role.
	roleBudgetBytes = 4 * responseMemoryFactor * tensor.MaxModelSize
	// responseMemoryFactor is the memory of a message and its encoding, per encoded byte.
	responseMemoryFactor = 3
	// maxConcurrentPublicReads bounds the responses that exist before they are charged.
	maxConcurrentPublicReads = 256
)

var errInterrupted = newUnavailableError("the connection stalled or closed during the request")

// callLimits are the slots and memory budgets that calls compete for. Single consent writes need none.
type callLimits struct {
	roleSlots                       map[slotKey]*semaphore.Weighted
	roleResponses                   map[pki.Role]*admission.Budget
	publicReadSlots                 *semaphore.Weighted
	publicRequests, publicResponses *admission.Budget
}

type slotKey struct {
	procedure string
	role      pki.Role
}

func newCallLimits() *callLimits {
	l := &callLimits{
		roleSlots: make(map[slotKey]*semaphore.Weighted), roleResponses: make(map[pki.Role]*admission.Budget),
		publicReadSlots: semaphore.NewWeighted(maxConcurrentPublicReads),
		publicRequests:  admission.NewBudget(publicBudgetBytes), publicResponses: admission.NewBudget(publicBudgetBytes),
	}
	for procedure, p := range policies {
		for _, role := range p.roles {
			l.roleResponses[role] = admission.NewBudget(roleBudgetBytes)
			if p.maxConcurrentPerRole > 0 {
				l.roleSlots[slotKey{procedure, role}] = semaphore.NewWeighted(p.maxConcurrentPerRole)
			}
		}
	}
	return l
}

func isConsentWrite(procedure string) bool {
	return procedure == rpc.PatientServiceWriteProcedure || procedure == rpc.PatientServiceWriteBatchProcedure
}

// admittedCall holds the resources of one call until its response is sent.
type admittedCall struct {
	// Each limit is nil unless it applies.
	slots               *semaphore.Weighted
	requests, responses *admission.Budget

	hasSlot  bool
	releases []func()
}

type admittedCallKey struct{}

func (l *callLimits) newCall(procedure string, role pki.Role) *admittedCall {
	switch {
	case isConsentWrite(procedure):
		return &admittedCall{requests: l.publicRequests}
	case policies[procedure].public:
		return &admittedCall{slots: l.publicReadSlots, requests: l.publicRequests, responses: l.publicResponses}
	}
	return &admittedCall{slots: l.roleSlots[slotKey{procedure, role}], responses: l.roleResponses[role]}
}

func acquireSlot(ctx context.Context, slots *semaphore.Weighted) error {
	if slots.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return errBusy
	}
	return nil
}

// acquireSlot does nothing if the call has or needs no further slot.
func (c *admittedCall) acquireSlot(ctx context.Context) error {
	if c.slots == nil || c.hasSlot {
		return nil
	}
	err := acquireSlot(ctx, c.slots)
	c.hasSlot = err == nil
	return err
}

func (c *admittedCall) releaseSlot() {
	if c.hasSlot {
		c.hasSlot = false
		c.slots.Release(1)
	}
}

// chargeResponse waits until a response of encodedBytes fits the budget.
func (c *admittedCall) chargeResponse(ctx context.Context, encodedBytes int) error {
	if encodedBytes <= unchargedBytes {
		return nil
	}
	memoryBytes := int64(encodedBytes) * responseMemoryFactor
	reservation := c.responses.NewReservation(httpserver.GetCall(ctx), memoryBytes)
	c.releases = append(c.releases, reservation.Release)
	if reservation.Grow(ctx, memoryBytes) != nil {
		return errBusy
	}
	return nil
}

func (c *admittedCall) releaseResources() {
	c.releaseSlot()
	for _, release := range c.releases {
		release()
	}
}

func (c *admittedCall) wrapBody(r *http.Request) io.ReadCloser {
	body, maxBytes := &requestBody{ReadCloser: r.Body, ctx: r.Context()}, int64(policies[r.URL.Path].maxRequestBytes)
	if r.ContentLength >= 0 {
		maxBytes = min(maxBytes, r.ContentLength)
	}
	if c.requests != nil && maxBytes > unchargedBytes {
		body.reservation = c.requests.NewReservation(httpserver.GetCall(body.ctx), maxBytes)
		c.releases = append(c.releases, body.reservation.Release)
	}
	return body
}

// requestBody makes the failure of a transfer retryable, and charges bytes to the reservation, if any, as they arrive.
type requestBody struct {
	io.ReadCloser
	ctx         context.Context
	reservation *admission.Reservation
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return 0, errInterrupted
	case count > 0 && b.reservation != nil && b.reservation.Grow(b.ctx, int64(count)) != nil:
		return 0, errBusy
	}
	return count, err
}
