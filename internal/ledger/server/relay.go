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
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// relayTimeout outlasts an election. It applies only while no leader is known, because a leader's delay is load.
	relayTimeout       = 800 * time.Millisecond
	relayRetryInterval = 50 * time.Millisecond
)

// relayWrite passes a consent write to a serving replica while this one recovers,
// which can take a minute after the loss of a disk. The answer is that replica's
// own, so nothing depends on the local state. A relayed write is not relayed again.
func (s *server) relayWrite(ctx context.Context, request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
	if getCaller(ctx).Role == pki.RoleLedger {
		return nil, errRecovering
	}
	for leaderSeenTime := (time.Time{}); ; {
		leader := s.replica.GetStatus().GetLeader()
		if response, err := s.relayToEachMember(ctx, request, leader); !errors.Is(err, errRecovering) {
			return response, err
		}
		if leader != "" || s.replica.GetStatus().GetLeader() != "" {
			leaderSeenTime = time.Now()
		}
		if time.Since(leaderSeenTime) > quorumTimeout || s.draining.Err() != nil || timeutil.Sleep(ctx, relayRetryInterval) != nil {
			return nil, errRecovering
		}
		if s.replica.IsServing() {
			return patientService{s}.Write(ctx, request)
		}
	}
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
	return nil, errRecovering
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
