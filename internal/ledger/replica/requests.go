package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
)

// MaxProposalBytes limits the encoded commands of one ProposeCommands call.
const MaxProposalBytes = core.MaxProposalBytes

// Every call in this file works on any replica. It waits through elections and
// recovery, and is retried until ctx ends. Its outcome is then unknown.

// ProposeCommands commits commands in one entry and returns a result for each. The
// results may precede the local ledger: call ReadBarrier before reading it.
// A command that some member could not apply is rejected without entering the log.
func (r *Replica) ProposeCommands(ctx context.Context, commands ...*v1.Command) ([]*v1.Result, error) {
	if !slices.ContainsFunc(commands, func(command *v1.Command) bool { return r.ledger.CheckProposal(command) != nil }) {
		return r.commitCommands(ctx, commands)
	}
	// The local cluster version may be stale.
	if err := r.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	results := make([]*v1.Result, len(commands))
	var supported []*v1.Command
	for i, command := range commands {
		if rejection := r.ledger.CheckProposal(command); rejection != nil {
			results[i] = &v1.Result{Rejection: rejection}
		} else {
			supported = append(supported, command)
		}
	}
	committed, err := r.commitCommands(ctx, supported)
	if err != nil {
		return nil, err
	}
	for i := range results {
		if results[i] == nil {
			results[i], committed = committed[0], committed[1:]
		}
	}
	return results, nil
}

func (r *Replica) commitCommands(ctx context.Context, commands []*v1.Command) ([]*v1.Result, error) {
	if len(commands) == 0 {
		return nil, nil
	}
	request, err := core.NewProposal(r.ledger, commands)
	if err != nil {
		return nil, err
	}
	response, err := r.callCore(ctx, request)
	return response.GetResults(), err
}

// maxBulkDelay bounds AwaitApplyCapacity, so that a write is slowed and never refused.
const maxBulkDelay = 2 * time.Second

// AwaitApplyCapacity delays a bulk write while replicas lag in applying earlier ones.
func (r *Replica) AwaitApplyCapacity(ctx context.Context) {
	isLagging := func() bool {
		r.lockCore()
		defer r.mutex.Unlock()
		return r.core.ShouldDelayBulkWrites()
	}
	for deadline := time.Now().Add(maxBulkDelay); isLagging() && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(core.TickInterval)
	}
}

// ReadBarrier returns once the local ledger holds every write acknowledged before the call.
func (r *Replica) ReadBarrier(ctx context.Context) error {
	_, err := r.callCore(ctx, &peerv1.Request{Kind: &peerv1.Request_Read{Read: new(peerv1.Read)}})
	return err
}

// SendHeartbeat is a ReadBarrier that also records an aggregator's presence and returns the leader's view.
// Its position is at most the local one, so that waiting for the log archive to have that covers the response.
func (r *Replica) SendHeartbeat(ctx context.Context, request *v1.HeartbeatRequest) (*v1.HeartbeatResponse, error) {
	owned := new(v1.HeartbeatRequest)
	if err := copyMessage(owned, request); err != nil {
		return nil, err
	}
	response, err := r.callCore(ctx, &peerv1.Request{Kind: &peerv1.Request_Heartbeat{Heartbeat: owned}})
	if response.GetHeartbeat() == nil {
		return nil, err
	}
	response.Heartbeat.Position = min(response.Heartbeat.Position, r.ledger.GetState().Position)
	return response.Heartbeat, nil
}

// ObservePosition records that an aggregator has seen the record at position, which may be evidence of a rollback. It does not wait.
func (r *Replica) ObservePosition(position uint64) {
	r.stepCore(func() { r.core.ObservePosition(position) })
}

// RequestHold delays consent writes that end a mandate in the manifest until the round's
// Publish or AbortRound is proposed, or until the timeout.
func (r *Replica) RequestHold(ctx context.Context, request *v1.HoldRequest) (*v1.HoldResponse, error) {
	owned := new(v1.HoldRequest)
	if err := copyMessage(owned, request); err != nil {
		return nil, err
	}
	response, err := r.callCore(ctx, &peerv1.Request{Kind: &peerv1.Request_Hold{Hold: owned}})
	return response.GetHold(), err
}

// AddMember admits a replica, which joins as a learner and is promoted once it has caught up.
// No change follows the revocation of credential, which may be nil.
func (r *Replica) AddMember(ctx context.Context, name, address string, credential *v1.Credential) error {
	member := new(v1.Member)
	if err := copyMessage(member, &v1.Member{Name: name, Address: address}); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidMembership, err)
	}
	return r.changeMembership(ctx, &peerv1.Request{Credential: credential, Kind: &peerv1.Request_AddMember{AddMember: member}})
}

// RemoveMember removes a replica, unless the remaining voters would lack a reachable majority.
func (r *Replica) RemoveMember(ctx context.Context, name string, credential *v1.Credential) error {
	if err := r.ReadBarrier(ctx); err != nil {
		return err
	}
	if !slices.ContainsFunc(r.ListMembers(), func(member *v1.Member) bool { return member.Name == name }) {
		return fmt.Errorf("%w: %q is not a member", ErrInvalidMembership, name)
	}
	return r.changeMembership(ctx, &peerv1.Request{Credential: credential, Kind: &peerv1.Request_RemoveMember{RemoveMember: name}})
}

func (r *Replica) changeMembership(ctx context.Context, request *peerv1.Request) error {
	response, err := r.callCore(ctx, request)
	if err == nil && response.Refusal != "" {
		return fmt.Errorf("%w: %s", ErrInvalidMembership, response.Refusal)
	}
	return err
}

// copyMessage copies a request that may outlive its call. It goes through the
// wire format, because a message that cannot be encoded would break a peer connection.
func copyMessage(destination, source proto.Message) error {
	data, err := proto.Marshal(source)
	if err == nil {
		err = proto.Unmarshal(data, destination)
	}
	if err == nil && len(data) > MaxProposalBytes {
		err = fmt.Errorf("request has %d bytes, above the limit of %d", len(data), MaxProposalBytes)
	}
	return err
}

func (r *Replica) callCore(ctx context.Context, request *peerv1.Request) (*peerv1.Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	waiter := make(chan *peerv1.Response, 1)
	var id uint64
	r.stepCore(func() {
		id = r.core.SubmitRequest(request)
		r.waiters[id] = waiter
	})
	select {
	case response := <-waiter:
		return response, nil
	case <-r.lifetime.Done():
		return nil, r.GetError()
	case <-ctx.Done():
		r.stepCore(func() {
			r.core.CancelRequest(id)
			delete(r.waiters, id)
		})
		return nil, ctx.Err()
	}
}
