package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// replacementPollInterval is how often the open attempts of a revocation check for another process's replacement.
const replacementPollInterval = 100 * time.Millisecond

var errNotPending = errors.New("another call has replaced or finished the revocation")

// sendPendingRevocation is sendRevocation that ends with errNotPending once request
// is no longer pending, because a further attempt could end a later grant.
func (p *Patient) sendPendingRevocation(parent context.Context, request RevocationRequest, options []CallOption) (*fedfencev1.Receipt, error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	checkPending := func() <-chan struct{} {
		state, changed, _ := p.watchState() // The state in memory replaces what cannot be read.
		if findRequest(state.listRevocations(), request.Nonce) < 0 {
			cancel(errNotPending)
		}
		return changed
	}
	go func(changed <-chan struct{}) {
		for ; ; changed = checkPending() {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			case <-time.After(replacementPollInterval):
			}
		}
	}(checkPending())
	receipt, err := p.sendRevocation(ctx, request, append(slices.Clip(options), func(c *call) { c.beforeWriteAttempt = func() { checkPending() } }))
	if errors.As(err, new(*UnavailableError)) && errors.Is(context.Cause(ctx), errNotPending) {
		return nil, errNotPending
	}
	return receipt, err
}

// sendRevocationOrReplacement returns the receipt of request, or of a revocation that replaced it. decisionState precedes request.
func (p *Patient) sendRevocationOrReplacement(ctx context.Context, request RevocationRequest, decisionState PatientState, options []CallOption) (*fedfencev1.Receipt, error) {
	receipt, err := p.sendPendingRevocation(ctx, request, options)
	if !errors.Is(err, errNotPending) {
		return receipt, err
	}
	state := p.GetState()
	for _, later := range state.listRevocations() {
		if slices.Contains(later.ReplacedNonces, request.Nonce) {
			return p.sendRevocationOrReplacement(ctx, later, decisionState, options)
		}
	}
	if err := p.lookUpStudy(ctx, &request, options); err != nil {
		return nil, err
	}
	receipt, err = p.fetchCoveringReceipt(ctx, request, decisionState.getPosition(request.Study), state.getPosition(request.Study), options)
	if receipt != nil || err != nil {
		return receipt, err
	}
	// No receipt was recorded, so the request was rejected or its file was lost.
	return p.sendRevocation(ctx, request, options)
}

// fetchCoveringReceipt returns the receipt of request, or else of the last revocation
// that covers it, with a position in (startPosition, endPosition]. It returns nil without one.
func (p *Patient) fetchCoveringReceipt(ctx context.Context, request RevocationRequest, startPosition, endPosition uint64, options []CallOption) (receipt *fedfencev1.Receipt, err error) {
	var audit *fedfencev1.GetAuditResponse
	if startPosition < endPosition {
		audit, err = p.fetchConsentHistory(ctx, options)
	}
	for _, listed := range audit.GetRevocations() {
		isCovering := listed.GetStudyId() == request.Study || listed.GetStudyId() == protocol.AllStudies
		if position := listed.GetPosition(); isCovering && startPosition < position && position <= endPosition {
			receipt = &fedfencev1.Receipt{Position: position, TimeMs: listed.GetTimeMs(), Ended: listed.GetEnded()}
			if bytes.Equal(listed.GetNonce(), request.Nonce[:]) {
				break
			}
		}
	}
	return receipt, err
}
