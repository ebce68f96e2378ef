package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// GrantRequest is the content of a mandate.
type GrantRequest struct {
	Study uint32
	// StudyName identifies the study offline, and after a restore.
	StudyName string
	// Scope is what the patient permits. GetStudyScope returns what a study asks for.
	Scope protocol.Scope
	// ExpiryMs is ledger time in Unix milliseconds.
	ExpiryMs   int64
	DeviceKeys []protocol.PublicKey
	// Terms are those that the patient read. A grant without them covers only a study from cluster version 1.
	Terms StoredTerms
	// Validity is for SignGrant, from FetchValidity. Without it the grant has format 2, and never expires. Grant sets it.
	Validity protocol.Validity
	// DecisionState is the result of GetState when the patient decided to grant. Set it
	// if the program waits, such as for the ledger, between that decision and Grant.
	DecisionState *PatientState
	// OverridePosition is the position that a GRANT_CONFLICT named, if the patient still wants to grant.
	OverridePosition uint64
}

// NewGrantRequest returns a request for exactly the terms of study, which must be the value that the patient was shown.
func NewGrantRequest(study *fedfencev1.Study, expiryMs int64, deviceKeys ...protocol.PublicKey) GrantRequest {
	return GrantRequest{
		Study: study.GetId(), StudyName: study.GetName(), Scope: GetStudyScope(study), ExpiryMs: expiryMs, DeviceKeys: deviceKeys,
		Terms: StoredTerms{Document: study.GetTerms().GetDocument(), RoundMs: study.GetConfig().GetDurationMs()},
	}
}

// SignGrant returns a grant for Send or WriteBatch. The grant names the latest
// position that the Patient knows for the study, so the ledger rejects it if
// any other write has affected the study since.
func (p *Patient) SignGrant(request GrantRequest) (*fedfencev1.SignedPayload, error) {
	return p.signGrantAt(request, p.getDecisionState(request).getGrantPosition(request))
}

func (p *Patient) getDecisionState(request GrantRequest) PatientState {
	if request.DecisionState != nil {
		return *request.DecisionState
	}
	return p.GetState()
}

func (p *Patient) signGrantAt(request GrantRequest, previousPosition uint64) (*fedfencev1.SignedPayload, error) {
	write, err := p.signPayload(&protocol.Grant{
		Header: p.newHeader().MarkNonce(request.Validity), Validity: request.Validity, Study: request.Study, PreviousPosition: previousPosition,
		TermsHash: request.Terms.computeHash(), Scope: request.Scope, ExpiryMs: request.ExpiryMs, DeviceKeys: request.DeviceKeys,
	})
	if err != nil {
		return nil, err
	}
	err = p.updateState(func(state *PatientState) {
		state.addUnacknowledged(write)
		state.storeTerms(request.Terms)
		state.storeStudyName(request.Study, request.StudyName)
	})
	if err != nil {
		return nil, err
	}
	return write, nil
}

// Grant signs and sends a grant. It first sends every pending revocation, so that none of them
// can end the new mandate. It never undoes a later revocation.
//
// If the study has a later write, or one that this Patient did not sign, such as a revocation from another device,
// Grant returns a RejectionError with reason GRANT_CONFLICT. Tell the patient, and set OverridePosition
// or call AcceptConflict only if they still want to grant.
func (p *Patient) Grant(ctx context.Context, request GrantRequest, options ...CallOption) (*fedfencev1.Receipt, error) {
	decisionState := p.getDecisionState(request)
	position, err := p.prepareGrant(ctx, &request, decisionState, options)
	if err != nil {
		_ = p.saveState(revocationStorageTimeout) // err matters more.
		return nil, err
	}
	receipt, err := p.sendGrantAt(ctx, request, position, options)
	currentPosition := GetRejection(err).GetCurrentPosition()
	if currentPosition == 0 {
		return receipt, err
	}
	if currentPosition == request.OverridePosition {
		return p.sendGrantAt(ctx, request, currentPosition, options)
	}
	// The conflict may be with this Patient's own earlier grant whose receipt was lost.
	// A grant that names an outdated position cannot commit now, so resending it
	// only retrieves its receipt.
	for _, write := range decisionState.listUnacknowledgedGrants(request.Study, currentPosition) {
		if lost, _ := p.Send(ctx, write, options...); lost.GetPosition() == currentPosition {
			return p.sendGrantAt(ctx, request, currentPosition, options)
		}
	}
	if position > 0 && len(p.client.Cluster().PreviousIDs) > 0 {
		// The receipt of a resent revocation can precede a restore. The ledger accepts position 0 only if that restore is the last write.
		return p.sendGrantAt(ctx, request, 0, options)
	}
	return nil, err
}

func (r GrantRequest) listPendingRevocations(state PatientState) []RevocationRequest {
	return slices.DeleteFunc(state.listRevocations(), func(pending RevocationRequest) bool {
		return !pending.isPending() || !pending.mayEndMandate(r.Study, r.StudyName, r.DeviceKeys)
	})
}

// prepareGrant empties the outbox, sets the Validity of request, and returns the position that the grant must name.
func (p *Patient) prepareGrant(ctx context.Context, request *GrantRequest, decisionState PatientState, options []CallOption) (uint64, error) {
	// Any call can reveal a successor cluster, which must get the acknowledged revocations too.
	for isEmpty := false; !isEmpty; isEmpty = !p.GetState().IsRevocationPending(protocol.AllStudies) {
		_, err := p.sendOutbox(ctx, options)
		if err != nil {
			return 0, fmt.Errorf("resend earlier revocation: %w", err)
		}
		if request.Validity, err = p.FetchValidity(ctx, options...); err != nil {
			return 0, err
		}
	}
	// These were in the outbox when the patient decided, and have been acknowledged since.
	var receiptPositions []uint64
	state := p.GetState()
	for _, current := range state.RevocationRequests {
		index := findRequest(decisionState.RevocationRequests, current.Nonce)
		if index < 0 || current.needsSending() {
			continue
		}
		if earlier := decisionState.RevocationRequests[index]; earlier.isPending() || *earlier.Answer != *current.Answer {
			receiptPositions = append(receiptPositions, current.Answer.Position)
		}
	}
	// The position falls only in a restore.
	knownPosition := min(decisionState.getGrantPosition(*request), state.getGrantPosition(*request))
	if len(receiptPositions) == 0 {
		return knownPosition, nil
	}
	return p.advancePosition(ctx, *request, knownPosition, receiptPositions, options)
}

// getGrantPosition is getPosition that also counts the revocations that have only the study's name.
func (s PatientState) getGrantPosition(request GrantRequest) uint64 {
	s = s.clone()
	s.storeStudyName(request.Study, request.StudyName)
	s.applyAnswers()
	return s.getPosition(request.Study)
}

// advancePosition moves knownPosition past the revocations at receiptPositions. An earlier revocation can commit after a later
// one, from any device, and the ledger compares only the last position. So the audit must show no other in between.
func (p *Patient) advancePosition(ctx context.Context, request GrantRequest, knownPosition uint64, receiptPositions []uint64, options []CallOption) (uint64, error) {
	audit, err := p.fetchConsentHistory(ctx, options)
	var earlierPosition uint64
	var other *fedfencev1.AuditRevocation
	for _, listed := range audit.GetRevocations() {
		switch {
		case listed.GetStudyId() != request.Study && listed.GetStudyId() != protocol.AllStudies:
		case slices.Contains(receiptPositions, listed.GetPosition()):
			earlierPosition = max(earlierPosition, listed.GetPosition())
		case listed.GetPosition() > other.GetPosition():
			other = listed
		}
	}
	if other.GetPosition() > knownPosition && other.GetPosition() != request.OverridePosition && other.GetKind() != fedfencev1.RevocationKind_REVOCATION_KIND_RESTORE {
		// The ledger reports the conflict.
		return knownPosition, nil
	}
	return max(knownPosition, earlierPosition), err
}

func (p *Patient) sendGrantAt(ctx context.Context, request GrantRequest, previousPosition uint64, options []CallOption) (*fedfencev1.Receipt, error) {
	return sendUntilUnexpired(request.Validity, func(validity protocol.Validity) (*fedfencev1.Receipt, error) {
		if len(request.listPendingRevocations(p.GetState())) > 0 {
			_ = p.saveState(revocationStorageTimeout) // The conflict matters more.
			return nil, &RejectionError{Rejection: &fedfencev1.Rejection{
				Reason: fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT, Message: "the patient revoked the study after this grant began",
			}}
		}
		if slices.ContainsFunc(p.GetState().listDeferredRemovals(), func(removal RevocationRequest) bool { return removal.mayEndMandate(0, "", request.DeviceKeys) }) {
			return nil, &RejectionError{Rejection: &fedfencev1.Rejection{
				Reason: fedfencev1.RejectionReason_REJECTION_REASON_DEVICE_REMOVED, Message: "the patient has removed a device that the grant names",
			}}
		}
		request.Validity = validity
		write, err := p.signGrantAt(request, previousPosition)
		if err != nil {
			return nil, err
		}
		return p.Send(ctx, write, options...)
	})
}

// AcceptConflict lets the next grant for study override the write at
// currentPosition, which a GRANT_CONFLICT rejection names.
func (p *Patient) AcceptConflict(study uint32, currentPosition uint64) {
	// The next grant saves again, and reports a storage failure.
	_ = p.updateState(func(state *PatientState) { state.advanceStudy(StudyConsent{Study: study, Position: currentPosition}) })
}

// FetchDefaultExpiry returns the expiry of the patient's active mandate for study, on whichever device it was
// granted, or fallbackMs without one. If a pending revocation will end that mandate, it returns the earlier of the two.
func (p *Patient) FetchDefaultExpiry(ctx context.Context, study *fedfencev1.Study, fallbackMs int64, options ...CallOption) (expiryMs int64, err error) {
	pending := GrantRequest{Study: study.GetId(), StudyName: study.GetName()}.listPendingRevocations(p.GetState())
	audit, err := p.fetchConsentHistory(ctx, options)
	if err != nil {
		return 0, err
	}
	for _, listed := range audit.GetRevocations() {
		pending = slices.DeleteFunc(pending, func(request RevocationRequest) bool { return bytes.Equal(request.Nonce[:], listed.GetNonce()) })
	}
	for _, listed := range audit.GetMandates() {
		if listed.GetMandate().GetStudyId() != study.GetId() || listed.GetState() != fedfencev1.MandateState_MANDATE_STATE_ACTIVE {
			continue
		}
		if len(pending) > 0 {
			return min(listed.GetExpiryMs(), fallbackMs), nil
		}
		return listed.GetExpiryMs(), nil
	}
	return fallbackMs, nil
}
