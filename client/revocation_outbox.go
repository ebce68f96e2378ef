package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ResendRevocations sends each pending revocation and device removal, whatever the answers to the others.
// After a restore it also sends those that the previous cluster acknowledged. Sessions do this too.
func (p *Patient) ResendRevocations(ctx context.Context, options ...CallOption) error {
	rejectionErr, err := p.sendOutbox(ctx, options)
	return errors.Join(rejectionErr, err, p.saveState(revocationStorageTimeout))
}

// sendOutbox sends the requests concurrently, and records the ledger's answers in memory. err is that of the requests that got none.
func (p *Patient) sendOutbox(ctx context.Context, options []CallOption) (rejectionErr, err error) {
	state := p.GetState()
	requests := append(state.listRevocations(), state.listDeferredRemovals()...)
	for _, sendErr := range runConcurrently(requests, options, func(request RevocationRequest, options []CallOption) (err error) {
		if p.linked != nil {
			_, err = p.linked.sendRevocations(ctx, request, options)
		} else {
			_, err = p.sendRevocation(ctx, request, options)
		}
		return err
	}) {
		switch {
		case errors.Is(sendErr, ErrRemovalDeferred):
		case GetRejection(sendErr) != nil:
			rejectionErr = errors.Join(rejectionErr, sendErr)
		default:
			err = errors.Join(err, sendErr)
		}
	}
	return rejectionErr, err
}

// runConcurrently returns the error of run for each request. The observer of options still runs on the calling goroutine.
func runConcurrently(requests []RevocationRequest, options []CallOption, run func(RevocationRequest, []CallOption) error) (errs []error) {
	tasks, results := make(chan func()), make(chan error)
	options = append(slices.Clip(options), func(call *transport.Call) {
		if observer := call.Observer; observer != nil {
			call.Observer = func(attempt Attempt) {
				observed := make(chan struct{})
				tasks <- func() { defer close(observed); observer(attempt) }
				<-observed
			}
		}
	})
	for _, request := range requests {
		go func() { results <- run(request, options) }()
	}
	for len(errs) < len(requests) {
		select {
		case task := <-tasks:
			task()
		case err := <-results:
			errs = append(errs, err)
		}
	}
	return errs
}

// addRevocation makes a request for the Study, the StudyName or the DeviceKey of target pending in memory.
func (p *Patient) addRevocation(target RevocationRequest) RevocationRequest {
	state := p.GetState()
	request := RevocationRequest{
		Nonce: protocol.NewID(), KeyGeneration: p.keyGeneration, Cluster: p.client.Cluster().ID, DeviceKey: target.DeviceKey,
		Study: cmp.Or(target.Study, state.StudyIDs[target.StudyName]), StudyName: cmp.Or(target.StudyName, state.findStudyName(target.Study)),
	}
	if p.linked != nil {
		if request.SignerFingerprint = p.linked.deviceKey.PublicKey().Fingerprint(); !request.needsLookup() {
			request.Mandates = state.listRevokedMandates(request.Study)
		}
	}
	p.applyRequest(request)
	return request
}

// findOutboxRequest returns the request for which SignRevocation signed payload.
func (p *Patient) findOutboxRequest(payload protocol.Payload) (RevocationRequest, bool) {
	if protocol.IsRevocation(payload) {
		requests := p.GetState().RevocationRequests
		if index := findRequest(requests, payload.GetHeader().Nonce); index >= 0 {
			return requests[index], true
		}
	}
	return RevocationRequest{}, false
}

func (p *Patient) newRequestHeader(request RevocationRequest, cluster protocol.ClusterID) protocol.Header {
	return protocol.Header{Cluster: cluster, Nonce: request.Nonce, Patient: p.id, KeyGeneration: cmp.Or(request.KeyGeneration, p.keyGeneration)}
}

// sendRevocation records the ledger's answer in memory.
func (p *Patient) sendRevocation(ctx context.Context, request RevocationRequest, options []CallOption) (*fedfencev1.Receipt, error) {
	return p.sendSignedRevocation(ctx, request, nil, protocol.ClusterID{}, options)
}

// sendSignedRevocation commits the caller's own bytes, unless write is nil or a successor has replaced signedCluster.
func (p *Patient) sendSignedRevocation(
	ctx context.Context, request RevocationRequest, write *fedfencev1.SignedPayload, signedCluster protocol.ClusterID, options []CallOption,
) (*fedfencev1.Receipt, error) {
	receipt, err := callCurrentCluster(p.client, func() (*fedfencev1.Receipt, error) {
		request.bindCluster(p.client.Cluster().ID)
		if write != nil && signedCluster == p.client.Cluster().ID {
			return p.commitWrite(ctx, write, options)
		}
		return p.commitRequest(ctx, &request, options)
	})
	if err == nil || GetRejection(err) != nil {
		request.IsDeferred = errors.Is(err, ErrRemovalDeferred)
		p.recordAnswer(request, receipt)
	}
	return receipt, err
}

// commitRequest uses format 1 without a study name, or below cluster version 4. The ledger takes both formats for one write.
func (p *Patient) commitRequest(ctx context.Context, request *RevocationRequest, options []CallOption) (*fedfencev1.Receipt, error) {
	header := p.newRequestHeader(*request, p.client.Cluster().GetExchangeID())
	if request.DeviceKey != nil {
		return p.commitRemoval(ctx, &protocol.DeviceRemoval{Header: header, Key: request.DeviceKey}, options)
	}
	if request.isForAllStudies() || protocol.ValidateStudyName(request.StudyName) == nil {
		if receipt, err := p.commitPayload(ctx, &protocol.NamedRevocation{Header: header, StudyName: request.StudyName}, options); !isFormatRefused(err) {
			return receipt, err
		}
	}
	if err := p.lookUpStudy(ctx, request, options); err != nil {
		return nil, err
	}
	return p.commitPayload(ctx, &protocol.Revocation{Header: p.newRequestHeader(*request, request.Cluster), Study: request.Study}, options)
}

// lookUpStudy sets the Study of a request that has only a name.
func (p *Patient) lookUpStudy(ctx context.Context, request *RevocationRequest, options []CallOption) error {
	if !request.needsLookup() {
		return nil
	}
	study, err := p.client.FindStudy(ctx, request.StudyName, options...)
	request.Study = study.GetId()
	return err
}

// recordAnswer takes a nil receipt for a rejection, after which training stays stopped, and for the finished request of a linked device.
func (p *Patient) recordAnswer(request RevocationRequest, receipt *fedfencev1.Receipt) {
	answer := &RevocationAnswer{Cluster: request.Cluster, Position: receipt.GetPosition()}
	if request.SignedWrites = nil; p.linked != nil && request.isPending() && len(request.Mandates) > 0 {
		last := slices.MaxFunc(request.Mandates, func(a, b RevokedMandate) int { return cmp.Compare(a.Position, b.Position) })
		request.LastEndedGrant = &RevocationAnswer{Cluster: request.Cluster, Position: last.Position}
	}
	request.bindCluster(p.client.Cluster().ID)
	if receipt == nil && request.isPending() && p.linked == nil && request.DeviceKey == nil {
		if state := p.GetState(); !request.needsLookup() || state.StudyIDs[request.StudyName] != 0 {
			request.Mandates = state.listRevokedMandates(cmp.Or(request.Study, state.StudyIDs[request.StudyName]))
		}
	}
	if request.isForAllStudies() && request.isPending() && (receipt != nil || p.linked != nil) && p.revocations != nil {
		p.revocations.removeDamagedFiles()
	}
	request.Answer = answer
	p.applyRequest(request)
	p.applyUpdate(func(state *PatientState) {
		for _, ended := range receipt.GetEnded() {
			state.recordRevocation(ended.GetStudyId(), receipt.GetPosition())
		}
	})
}
