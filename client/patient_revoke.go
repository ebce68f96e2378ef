package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
// The revocation replaces the pending ones that it covers, and is pending until the ledger acknowledges or rejects it.
// If only saving the state fails, Revoke returns both the receipt and an error.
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
	defer p.trackRevocationCall()()
	decisionState := p.GetState()
	request := p.addRevocation(target)
	if !request.needsLookup() {
		_, _ = p.signRequest(request) // sendRevocation reports the error.
	}
	p.saveBeforeSending()
	receipt, err := p.sendRevocationOrReplacement(ctx, request, decisionState, options)
	return receipt, errors.Join(err, p.saveState(revocationStorageTimeout))
}

// SignRevocation returns the revocation of one study, or of protocol.AllStudies,
// for Send or WriteBatch. The patient's Participants stop before it returns.
// Other devices are excluded only once the ledger acknowledges the revocation.
func (p *Patient) SignRevocation(study uint32) (*fedfencev1.SignedPayload, error) {
	if p.linked != nil {
		return nil, errKeyAbsent
	}
	write, err := p.signRequest(p.addRevocation(RevocationRequest{Study: study}))
	// A storage failure must not prevent a revocation. Send saves again, and reports it.
	_ = p.saveState(revocationStorageTimeout)
	return write, err
}

// ResendRevocations sends each pending revocation, whatever the answers to the others. Sessions do this too.
func (p *Patient) ResendRevocations(ctx context.Context, options ...CallOption) (err error) {
	for _, request := range p.GetState().listRevocations() {
		var sendErr error
		switch {
		case findRequest(p.GetState().listRevocations(), request.Nonce) < 0:
		case p.linked != nil:
			_, sendErr = p.linked.sendRevocations(ctx, request, options)
		default:
			_, sendErr = p.sendPendingRevocation(ctx, request, options)
		}
		if !errors.Is(sendErr, errNotPending) {
			err = errors.Join(err, sendErr)
		}
	}
	return errors.Join(err, p.saveState(revocationStorageTimeout))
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

// addRevocation makes a request for the Study or the StudyName of target pending in memory.
func (p *Patient) addRevocation(target RevocationRequest) RevocationRequest {
	state := p.GetState()
	request := RevocationRequest{
		Nonce: protocol.NewID(), Cluster: p.client.cluster.ID,
		Study: cmp.Or(target.Study, state.StudyIDs[target.StudyName]), StudyName: cmp.Or(target.StudyName, state.findStudyName(target.Study)),
	}
	for _, earlier := range state.listRevocations() {
		if request.coversRequest(earlier) {
			request.ReplacedNonces = slices.Concat(request.ReplacedNonces, earlier.ReplacedNonces, []protocol.ID{earlier.Nonce})
		}
	}
	if request.isForAllStudies() {
		_, damagedNonces, _ := p.listStoredRequests() // An unlisted file only stays in the directory.
		request.ReplacedNonces = append(request.ReplacedNonces, damagedNonces...)
	}
	if p.linked != nil && !request.needsLookup() {
		request.Mandates = state.listRevokedMandates(request.Study)
	}
	p.applyRequest(request)
	return request
}

// signRequest also adds the write to the state in memory, because earlier releases read only that from a shared file.
func (p *Patient) signRequest(request RevocationRequest) (*fedfencev1.SignedPayload, error) {
	revocation := &protocol.Revocation{Header: p.newHeader(), Study: request.Study}
	revocation.Nonce = request.Nonce
	write, err := p.signPayload(revocation)
	if err != nil {
		return nil, err
	}
	p.applyUpdate(func(state *PatientState) {
		if findRequest(state.RevocationRequests, request.Nonce) >= 0 {
			state.addUnacknowledged(write)
		}
	})
	return write, nil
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

// sendRevocation records the ledger's answer in memory.
func (p *Patient) sendRevocation(ctx context.Context, request RevocationRequest, options []CallOption) (*fedfencev1.Receipt, error) {
	if err := p.lookUpStudy(ctx, &request, options); err != nil {
		return nil, err
	}
	write, err := p.signRequest(request)
	if err != nil {
		return nil, err
	}
	return p.sendWrite(ctx, write, options)
}

// lookUpStudy sets the Study of a request that has only a name. It removes the request if the ledger rejects the name.
func (p *Patient) lookUpStudy(ctx context.Context, request *RevocationRequest, options []CallOption) error {
	if !request.needsLookup() {
		return nil
	}
	study, err := p.client.FindStudy(ctx, request.StudyName, options...)
	if GetRejection(err) != nil {
		p.recordAnswer(*request)
	}
	request.Study = study.GetId()
	return err
}

// recordAnswer needs no lock to end request in storage. Sending it again would end any mandate that was granted since.
func (p *Patient) recordAnswer(request RevocationRequest) {
	if p.revocations != nil {
		answer := request
		answer.Nonce, answer.ReplacedNonces, answer.IsAnswer = protocol.NewID(), request.listNonces(), true
		p.applyRequest(answer)
	}
	p.applyUpdate(func(state *PatientState) { state.removeRevocation(request.Nonce) })
}

// recordRejectedRevocation is recordAnswer for the pending request of revocation. Training stays stopped for its mandates.
func (p *Patient) recordRejectedRevocation(revocation *protocol.Revocation) {
	state := p.GetState()
	requests := state.listRevocations()
	if index := findRequest(requests, revocation.Nonce); index >= 0 {
		requests[index].Mandates = state.listRevokedMandates(revocation.Study)
		p.recordAnswer(requests[index])
	}
}
