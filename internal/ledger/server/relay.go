package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// relayTimeout outlasts an election. It applies only while no leader is known, because a leader's delay is load.
	relayTimeout  = 800 * time.Millisecond
	minRelayDelay = 50 * time.Millisecond
	maxRelayDelay = 400 * time.Millisecond
	// maxRelayCount bounds the relayed writes in progress. A node's calls pass the leader's
	// queues, so a relayed backlog would delay the very recovery that ends the relaying.
	maxRelayCount = 64
)

// relayWrite passes a consent write to a serving replica while this one recovers,
// which can take a minute after the loss of a disk. The answer is that replica's
// own, so nothing depends on the local state. A relayed write is not relayed again.
func (s *server) relayWrite(ctx context.Context, request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
	if getCaller(ctx).Role == pki.RoleLedger {
		return nil, rpcerror.ErrRecovering
	}
	var response *fedfencev1.WriteResponse
	err := s.majority.runRelay(ctx, func(ctx context.Context) (err error) {
		// A backlog waits here without polling.
		if err := s.relaySlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.relaySlots.Release(1)
		for delay := minRelayDelay; !s.replica.IsServing(); delay = min(2*delay, maxRelayDelay) {
			if s.draining.Err() != nil || ctx.Err() != nil {
				return rpcerror.ErrRecovering
			}
			if response, err = s.relayToEachMember(ctx, request, s.replica.GetStatus().GetLeader()); !errors.Is(err, rpcerror.ErrRecovering) {
				return err
			}
			_ = timeutil.Sleep(ctx, delay)
		}
		// Otherwise the whole backlog would become runnable at once, ahead of Raft.
		return s.cpuGate.AwaitTurn(ctx, classifyRequest(limits.ConsentLane, request))
	})
	if response == nil && err == nil {
		return patientService{s}.Write(ctx, request)
	}
	return response, err
}

// relayToEachMember returns errRecovering if no member gave a final answer.
func (s *server) relayToEachMember(ctx context.Context, request *fedfencev1.WriteRequest, leader string) (*fedfencev1.WriteResponse, error) {
	for _, member := range s.listRelayTargets(leader) {
		attemptContext, cancel := ctx, func() {}
		if leader == "" {
			attemptContext, cancel = context.WithTimeout(ctx, relayTimeout)
		}
		response, err := fedfencev1connect.NewPatientServiceClient(s.peerClient, "https://"+member.GetAddress()).Write(attemptContext, request)
		cancel()
		if err == nil || (connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable && connect.CodeOf(err) != connect.CodeDeadlineExceeded) {
			return response, err
		}
	}
	return nil, rpcerror.ErrRecovering
}

// listRelayTargets returns the other members except gateways, the leader first if it is known.
// A replica with an empty disk knows only the members of its cluster file.
func (s *server) listRelayTargets(leader string) []*fedfencev1.Member {
	members := s.replica.ListMembers()
	if len(members) == 0 {
		members = s.seeds
	}
	var targets []*fedfencev1.Member
	for _, index := range rand.Perm(len(members)) {
		switch member := members[index]; member.GetName() {
		case s.name:
		case leader:
			targets = append([]*fedfencev1.Member{member}, targets...)
		default:
			targets = append(targets, member)
		}
	}
	return slices.DeleteFunc(targets, func(member *fedfencev1.Member) bool { return protocol.IsGateway(member.GetName()) })
}
