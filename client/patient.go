package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/client/samples"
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
	link   transport.Link
	// keyGeneration and usesAuthorizedKey are those of state. They never change, and so need no lock.
	keyGeneration     uint32
	usesAuthorizedKey bool
	// linked is set if the patient's key is elsewhere.
	linked *LinkedPatient
	// clockOffsetMs is ledger time minus local time, as of the last expired audit request.
	clockOffsetMs       atomic.Int64
	revocationCallCount atomic.Int32
	validity            atomic.Pointer[cachedValidity]
	samples             atomic.Pointer[samples.Store]

	mutex sync.Mutex
	state PatientState
	// stateCluster is the one whose IDs and positions state has.
	stateCluster protocol.ClusterID
	save         func(PatientState) error
	watchers     []*mandateWatcher
	changed      chan struct{}
	store        PatientStore
	// revocations, if set, keeps the RevocationRequests instead of store.
	revocations *revocationDirectory
	unsaved     unsavedChanges
	// statePath is the prefix of the device's files. Without it, the device's state is in memory.
	statePath    string
	statePathErr error
	// spending is used unless spendingStore or statePath is set.
	spending      map[string]Spending
	spendingStore SpendingStore
	trainerSlots  map[uint32]*trainerSlot
}

// NewPatient returns a patient who has key generation 1 and has signed nothing.
func (c *Client) NewPatient(id protocol.PatientID, key protocol.Signer) *Patient {
	return &Patient{client: c, id: id, key: key, keyGeneration: 1, stateCluster: c.Cluster().ID, state: PatientState{KeyGeneration: 1}}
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

// signPayload is Sign with the patient's own key. It adds the signature that linked devices of earlier releases verify.
func (p *Patient) signPayload(payload protocol.Payload) (*fedfencev1.SignedPayload, error) {
	signed, err := Sign(payload, p.key)
	if err != nil {
		return nil, err
	}
	if p.usesAuthorizedKey {
		signed.SignerKey = p.key.PublicKey()
	}
	if earlier := protocol.RemoveValidity(payload); earlier != nil {
		converted, err := Sign(earlier, p.key)
		if err != nil {
			return nil, err
		}
		signed.EarlierFormatSignature = converted.Signature
	}
	return signed, nil
}

func (p *Patient) newHeader() protocol.Header {
	return protocol.Header{Cluster: p.client.Cluster().ID, Nonce: protocol.NewID(), Patient: p.id, KeyGeneration: p.keyGeneration}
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
	if request, isFound := p.findOutboxRequest(payload); isFound {
		return p.sendSignedRevocation(ctx, request, write, payload.GetHeader().Cluster, options)
	}
	receipt, err := p.commitWrite(ctx, write, options)
	if GetRejection(err) != nil {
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

func (p *Patient) commitPayload(ctx context.Context, payload protocol.Payload, options []CallOption) (*fedfencev1.Receipt, error) {
	write, err := p.signPayload(payload)
	if err != nil {
		return nil, err
	}
	return p.commitWrite(ctx, write, options)
}

func (p *Patient) commitWrite(ctx context.Context, write *fedfencev1.SignedPayload, options []CallOption) (*fedfencev1.Receipt, error) {
	call := p.newCall("Write")
	payload, _ := protocol.ParsePayload(write.GetPayload())
	call.IsConsentWrite, call.IsRevocation = true, protocol.IsRevocation(payload)
	response, err := callLedger(ctx, p.client, call, options, (*transport.Services).Write, &fedfencev1.WriteRequest{Write: write})
	if IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED) {
		p.validity.Store(nil)
	}
	return response.GetReceipt(), err
}

func (p *Patient) newCall(operation string) transport.Call {
	return transport.Call{Operation: operation, Link: p.client.selectLink(&p.link)}
}
