package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Patient grants, revokes and audits consent with a patient's key. It remembers
// the patient's own signed mandates, and the ledger positions that the next
// grants must name. It is safe for concurrent use.
type Patient struct {
	client *Client
	id     protocol.PatientID
	key    protocol.Signer
	link   link
	// keyGeneration and usesAuthorizedKey are those of state. They never change, and so need no lock.
	keyGeneration     uint32
	usesAuthorizedKey bool
	// linked is set if the patient's key is elsewhere.
	linked *LinkedPatient
	// clockOffsetMs is ledger time minus local time, as of the last expired audit request.
	clockOffsetMs atomic.Int64

	mutex    sync.Mutex
	state    PatientState
	save     func(PatientState) error
	watchers []*mandateWatcher
	changed  chan struct{}
	store    PatientStore
	// isUnsaved is set while store lacks a change of state.
	isUnsaved bool
	// statePath is the prefix of the device's files. Without it, the device's state is in memory.
	statePath    string
	statePathErr error
	// spending is used unless spendingStore or statePath is set.
	spending      map[uint32]Spending
	spendingStore SpendingStore
}

// NewPatient returns a patient who has key generation 1 and has signed nothing.
func (c *Client) NewPatient(id protocol.PatientID, key protocol.Signer) *Patient {
	return &Patient{client: c, id: id, key: key, keyGeneration: 1, state: PatientState{KeyGeneration: 1}}
}

// Sign returns payload with the signature of key.
func Sign(payload protocol.Payload, key protocol.Signer) (*fedfencev1.SignedPayload, error) {
	data, err := payload.Marshal()
	if err != nil {
		return nil, err
	}
	signature, err := key.Sign(data)
	if err != nil {
		return nil, fmt.Errorf("sign payload: %w", err)
	}
	return &fedfencev1.SignedPayload{Payload: data, Signature: signature}, nil
}

// signPayload is Sign with the patient's own key.
func (p *Patient) signPayload(payload protocol.Payload) (*fedfencev1.SignedPayload, error) {
	signed, err := Sign(payload, p.key)
	if err == nil && p.usesAuthorizedKey {
		signed.SignerKey = p.key.PublicKey()
	}
	return signed, err
}

func (p *Patient) newHeader() protocol.Header {
	return protocol.Header{Cluster: p.client.cluster.ID, Nonce: protocol.NewID(), Patient: p.id, KeyGeneration: p.keyGeneration}
}

// GrantRequest is the content of a mandate.
type GrantRequest struct {
	Study uint32
	// Scope is what the patient permits. GetStudyScope returns what a study asks for.
	Scope protocol.Scope
	// ExpiryMs is ledger time in Unix milliseconds.
	ExpiryMs   int64
	DeviceKeys []protocol.PublicKey
	// Terms are those that the patient read. A grant without them covers only a study from cluster version 1.
	Terms StoredTerms
}

// NewGrantRequest returns a request for exactly the terms of study, which must be the value that the patient was shown.
func NewGrantRequest(study *fedfencev1.Study, expiryMs int64, deviceKeys ...protocol.PublicKey) GrantRequest {
	return GrantRequest{
		Study: study.GetId(), Scope: GetStudyScope(study), ExpiryMs: expiryMs, DeviceKeys: deviceKeys,
		Terms: StoredTerms{Document: study.GetTerms().GetDocument(), RoundMs: study.GetConfig().GetDurationMs()},
	}
}

// SignGrant returns a grant for Send or WriteBatch. The grant names the latest
// position that the Patient knows for the study, so the ledger rejects it if
// any other write has affected the study since.
func (p *Patient) SignGrant(request GrantRequest) (*fedfencev1.SignedPayload, error) {
	write, err := p.signPayload(&protocol.Grant{
		Header: p.newHeader(), Study: request.Study, PreviousPosition: p.GetState().getPosition(request.Study),
		TermsHash: request.Terms.computeHash(), Scope: request.Scope, ExpiryMs: request.ExpiryMs, DeviceKeys: request.DeviceKeys,
	})
	if err != nil {
		return nil, err
	}
	err = p.updateState(func(state *PatientState) {
		state.Unacknowledged = append(state.Unacknowledged, write)
		state.storeTerms(request.Terms)
	})
	if err != nil {
		return nil, err
	}
	return write, nil
}

// SignRevocation returns the revocation of one study, or of protocol.AllStudies,
// for Send or WriteBatch. The patient's Participants stop before it returns.
// Other devices are excluded only once the ledger acknowledges the revocation.
func (p *Patient) SignRevocation(study uint32) (*fedfencev1.SignedPayload, error) {
	write, err := p.signPayload(&protocol.Revocation{Header: p.newHeader(), Study: study})
	if err != nil {
		return nil, err
	}
	// A storage failure must not prevent a revocation. Send saves again, and reports it.
	_ = p.updateState(func(state *PatientState) { state.Unacknowledged = append(state.Unacknowledged, write) })
	return write, nil
}

// Send commits a signed write of this patient and records its receipt. Sending
// a committed write again returns its original receipt and changes nothing.
// If only saving the state fails, Send returns both the receipt and an error.
func (p *Patient) Send(ctx context.Context, write *fedfencev1.SignedPayload, options ...CallOption) (*fedfencev1.Receipt, error) {
	payload, err := p.parseOwnWrite(write)
	if err != nil {
		return nil, err
	}
	call := p.newCall("Write")
	call.isConsentWrite = true
	response, err := callLedger(ctx, p.client, call, options, (*controlServices).Write, &fedfencev1.WriteRequest{Write: write})
	if err != nil {
		// A rejected revocation stays unacknowledged, and so keeps local training stopped.
		if _, isGrant := payload.(*protocol.Grant); isGrant && GetRejection(err) != nil {
			// A rejected grant that remains in storage is harmless, so err matters more.
			_ = p.updateState(func(state *PatientState) { state.removeUnacknowledged(write) })
		}
		return nil, err
	}
	return response.GetReceipt(), p.recordParsedReceipt(write, payload, response.GetReceipt())
}

// Grant signs and sends a grant. It first resends the patient's unacknowledged
// revocations of the study, so that none of them can end the new mandate.
//
// If the ledger has a write for the study that this Patient did not sign, such
// as a revocation from another device, Grant returns a RejectionError with
// reason GRANT_CONFLICT. Tell the patient, and call AcceptConflict only if they
// still want to grant.
func (p *Patient) Grant(ctx context.Context, request GrantRequest, options ...CallOption) (*fedfencev1.Receipt, error) {
	for _, write := range p.GetState().listUnacknowledgedRevocations(request.Study) {
		if _, err := p.Send(ctx, write, options...); err != nil {
			return nil, fmt.Errorf("resend earlier revocation: %w", err)
		}
	}
	receipt, err := p.signAndSendGrant(ctx, request, options)
	if !IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT) {
		return receipt, err
	}
	// The conflict may be with this Patient's own grant whose receipt was lost.
	// A grant that names an outdated position cannot commit now, so resending it
	// only retrieves its receipt.
	currentPosition := GetRejection(err).GetCurrentPosition()
	for _, write := range p.GetState().listUnacknowledgedGrants(request.Study, currentPosition) {
		if lost, _ := p.Send(ctx, write, options...); lost != nil && lost.GetPosition() == currentPosition {
			return p.signAndSendGrant(ctx, request, options)
		}
	}
	return nil, err
}

func (p *Patient) signAndSendGrant(ctx context.Context, request GrantRequest, options []CallOption) (*fedfencev1.Receipt, error) {
	write, err := p.SignGrant(request)
	if err != nil {
		return nil, err
	}
	return p.Send(ctx, write, options...)
}

// Revoke signs and sends the revocation of one study, or of protocol.AllStudies.
// No version published after the receipt includes the mandate. Earlier versions remain.
func (p *Patient) Revoke(ctx context.Context, study uint32, options ...CallOption) (*fedfencev1.Receipt, error) {
	write, err := p.SignRevocation(study)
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

func (p *Patient) newCall(operation string) call {
	return call{operation: operation, link: p.client.selectLink(&p.link)}
}
