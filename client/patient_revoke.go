package client

import (
	"context"
	"errors"
	"strconv"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// revocationStorageTimeout bounds how long a stalled disk delays the sending of a revocation, and a held lock its return.
const revocationStorageTimeout = time.Second

// Revoke signs and sends the revocation of one study, or of protocol.AllStudies. The patient's Participants stop first.
// No version published after the receipt includes the mandate. Earlier versions remain.
//
// The revocation is pending until the ledger acknowledges or rejects it. Revoke then sends the other pending ones,
// so that none of them ends a later mandate. If only that or saving the state fails, Revoke returns both the receipt and an error.
func (p *Patient) Revoke(ctx context.Context, study uint32, options ...CallOption) (*fedfencev1.Receipt, error) {
	return p.revokeStudy(ctx, RevocationRequest{Study: study}, options)
}

// RevokeByName is Revoke for the study with the given name or decimal ID. It stores the revocation before any lookup.
func (p *Patient) RevokeByName(ctx context.Context, nameOrID string, options ...CallOption) (*fedfencev1.Receipt, error) {
	target, err := parseRevokedStudy(nameOrID)
	if err != nil {
		return nil, err
	}
	return p.revokeStudy(ctx, target, options)
}

func parseRevokedStudy(nameOrID string) (RevocationRequest, error) {
	if nameOrID == "" {
		return RevocationRequest{}, errors.New("study is empty, expected a name or an ID")
	}
	if id, err := strconv.ParseUint(nameOrID, 10, 32); err == nil && uint32(id) != protocol.AllStudies {
		return RevocationRequest{Study: uint32(id)}, nil
	}
	return RevocationRequest{StudyName: nameOrID}, nil
}

func (p *Patient) revokeStudy(ctx context.Context, target RevocationRequest, options []CallOption) (*fedfencev1.Receipt, error) {
	if p.linked != nil {
		return nil, errKeyAbsent
	}
	defer p.pruneSamples()
	defer p.trackRevocationCall()()
	request := p.addRevocation(target)
	p.saveBeforeSending()
	receipt, err := p.sendRevocation(ctx, request, options)
	if err == nil {
		_, err = p.sendOutbox(ctx, options)
	}
	return receipt, errors.Join(err, p.saveState(revocationStorageTimeout))
}

// SignRevocation returns the revocation of one study, or of protocol.AllStudies,
// for Send or WriteBatch. The patient's Participants stop before it returns.
// Other devices are excluded only once the ledger acknowledges the revocation.
func (p *Patient) SignRevocation(study uint32) (*fedfencev1.SignedPayload, error) {
	if p.linked != nil {
		return nil, errKeyAbsent
	}
	request := p.addRevocation(RevocationRequest{Study: study})
	// Every cluster version accepts format 1.
	write, err := p.signPayload(&protocol.Revocation{Header: p.newRequestHeader(request, request.Cluster), Study: study})
	// A storage failure must not prevent a revocation. Send saves again, and reports it.
	_ = p.saveState(revocationStorageTimeout)
	return write, err
}

// trackRevocationCall keeps sessions from sending revocations until end is called.
func (p *Patient) trackRevocationCall() (end func()) {
	p.revocationCallCount.Add(1)
	return func() {
		p.revocationCallCount.Add(-1)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.announceChangeLocked()
	}
}

// saveBeforeSending ignores a storage failure, which must not prevent a revocation. The caller saves again, and reports it.
func (p *Patient) saveBeforeSending() {
	if !p.isDurable() {
		return
	}
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		_ = p.saveState(briefLockTimeout)
	}()
	select {
	case <-saved:
	case <-time.After(revocationStorageTimeout):
	}
}
