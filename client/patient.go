package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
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
	clockOffsetMs       atomic.Int64
	revocationCallCount atomic.Int32

	mutex    sync.Mutex
	state    PatientState
	save     func(PatientState) error
	watchers []*mandateWatcher
	changed  chan struct{}
	store    PatientStore
	// revocations, if set, keeps the RevocationRequests instead of store.
	revocations *revocationDirectory
	unsaved     unsavedChanges
	// statePath is the prefix of the device's files. Without it, the device's state is in memory.
	statePath    string
	statePathErr error
	// spending is used unless spendingStore or statePath is set.
	spending      map[string]Spending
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

// Send commits a signed write of this patient and records its receipt. Sending
// a committed write again returns its original receipt and changes nothing.
// If only saving the state fails, Send returns both the receipt and an error.
func (p *Patient) Send(ctx context.Context, write *fedfencev1.SignedPayload, options ...CallOption) (*fedfencev1.Receipt, error) {
	receipt, err := p.sendWrite(ctx, write, options)
	if err != nil {
		// A rejected write that remains in storage is only sent again, so err matters more.
		_ = p.saveState(revocationStorageTimeout)
		return nil, err
	}
	return receipt, p.saveState(jsonfile.LockTimeout)
}

// sendWrite records the ledger's answer in memory.
func (p *Patient) sendWrite(ctx context.Context, write *fedfencev1.SignedPayload, options []CallOption) (*fedfencev1.Receipt, error) {
	payload, err := p.parseOwnWrite(write)
	if err != nil {
		return nil, err
	}
	receipt, err := p.commitWrite(ctx, write, options)
	if GetRejection(err) != nil {
		if revocation, ok := payload.(*protocol.Revocation); ok {
			p.recordRejectedRevocation(revocation)
		}
		p.applyUpdate(func(state *PatientState) { state.recordRejection(write, payload) })
	}
	if err != nil {
		return nil, err
	}
	if err := p.applyReceipt(write, payload, receipt); err != nil {
		return nil, err
	}
	return receipt, nil
}

func (p *Patient) commitWrite(ctx context.Context, write *fedfencev1.SignedPayload, options []CallOption) (*fedfencev1.Receipt, error) {
	call := p.newCall("Write")
	call.isConsentWrite = true
	response, err := callLedger(ctx, p.client, call, options, (*controlServices).Write, &fedfencev1.WriteRequest{Write: write})
	return response.GetReceipt(), err
}

func (p *Patient) newCall(operation string) call {
	return call{operation: operation, link: p.client.selectLink(&p.link)}
}
