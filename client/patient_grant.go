package client

import (
	"bytes"
	"context"
	"errors"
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
	return p.signGrantAt(request, p.getDecisionState(request).getPosition(request.Study))
}

func (p *Patient) getDecisionState(request GrantRequest) PatientState {
	if request.DecisionState != nil {
		return *request.DecisionState
	}
	return p.GetState()
}

func (p *Patient) signGrantAt(request GrantRequest, previousPosition uint64) (*fedfencev1.SignedPayload, error) {
	write, err := p.signPayload(&protocol.Grant{
		Header: p.newHeader(), Study: request.Study, PreviousPosition: previousPosition,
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
	p.recordGrantColumns(request)
	return write, nil
}

// Grant signs and sends a grant. It first resends the revocations of the study that were pending when the
// patient decided, so that none of them can end the new mandate. It never undoes a later revocation.
//
// If the study has a later write, or one that this Patient did not sign, such as a revocation from another device,
// Grant returns a RejectionError with reason GRANT_CONFLICT. Tell the patient, and set OverridePosition
// or call AcceptConflict only if they still want to grant.
func (p *Patient) Grant(ctx context.Context, request GrantRequest, options ...CallOption) (*fedfencev1.Receipt, error) {
	decisionState := p.getDecisionState(request)
	position, err := p.sendEarlierRevocations(ctx, request, decisionState, options)
	if err != nil {
		_ = p.saveState(revocationStorageTimeout) // err matters more.
		return nil, fmt.Errorf("resend earlier revocation: %w", err)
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
	return nil, err
}

func (r GrantRequest) listPendingRevocations(state PatientState) []RevocationRequest {
	return slices.DeleteFunc(state.listRevocations(), func(pending RevocationRequest) bool { return !pending.mayAffectStudy(r.Study, r.StudyName) })
}

// sendEarlierRevocations returns the position that the grant must name. An earlier revocation can commit after a later
// one, from any device, and the ledger compares only the last position. So the audit must show no other in between.
func (p *Patient) sendEarlierRevocations(ctx context.Context, request GrantRequest, decisionState PatientState, options []CallOption) (uint64, error) {
	knownPosition := decisionState.getPosition(request.Study)
	var nonces []protocol.ID
	// A replica of an earlier release lists no nonces.
	var receiptPositions []uint64
	for _, earlier := range request.listPendingRevocations(decisionState) {
		nonces = append(append(nonces, earlier.Nonce), earlier.ReplacedNonces...)
		receipt, err := p.sendPendingRevocation(ctx, earlier, options)
		if errors.Is(err, errNotPending) {
			continue
		}
		if err != nil {
			return 0, err
		}
		receiptPositions = append(receiptPositions, receipt.GetPosition())
	}
	if len(nonces) == 0 {
		return knownPosition, nil
	}
	audit, err := p.fetchConsentHistory(ctx, options)
	var earlierPosition uint64
	var other *fedfencev1.AuditRevocation
	for _, listed := range audit.GetRevocations() {
		switch {
		case listed.GetStudyId() != request.Study && listed.GetStudyId() != protocol.AllStudies:
		case slices.Contains(receiptPositions, listed.GetPosition()), slices.ContainsFunc(nonces, func(nonce protocol.ID) bool { return bytes.Equal(nonce[:], listed.GetNonce()) }):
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
	if len(request.listPendingRevocations(p.GetState())) > 0 {
		_ = p.saveState(revocationStorageTimeout) // The conflict matters more.
		return nil, &RejectionError{&fedfencev1.Rejection{
			Reason: fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT, Message: "the patient revoked the study after this grant began",
		}}
	}
	write, err := p.signGrantAt(request, previousPosition)
	if err != nil {
		return nil, err
	}
	return p.Send(ctx, write, options...)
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
