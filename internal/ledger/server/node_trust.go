package server

import (
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// sendHeartbeat adds the trust that the caller lacks to the leader's reply, and omits the revoked aggregators that the leader still remembers.
func (s *server) sendHeartbeat(ctx context.Context, request *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, error) {
	response, err := s.replica.SendHeartbeat(ctx, request)
	state := s.ledger.GetState()
	if err != nil || response == nil {
		return response, err
	}
	// The responses of one batch share the presences.
	response.Aggregators = slices.DeleteFunc(slices.Clone(response.Aggregators), func(presence *fedfencev1.AggregatorPresence) bool {
		return state.IsNodeRevoked(presence.GetName())
	})
	if state.NodeTrust.GetPosition() > request.GetNodeTrustPosition() {
		response.NodeTrust = state.NodeTrust
	}
	return response, nil
}

// applyTrust puts every applied revocation and rotation into effect.
func (s *server) applyTrust() { s.node.ApplyTrust(s.ledger.GetState().NodeTrust) }

// followTrust calls applyTrust after each change, until ctx ends.
func (s *server) followTrust(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.ledger.WatchStudies()
		s.applyTrust()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// awaitSecrets is a read barrier after which node has the current secrets.
func (s *server) awaitSecrets(ctx context.Context) error {
	if err := s.awaitBarrier(ctx); err != nil {
		return err
	}
	_, err := s.getSecrets()
	return err
}

// getSecrets returns secrets that are at least as recent as any state read before.
// A retired key thus signs no tree that includes its rotation.
func (s *server) getSecrets() (*node.Secrets, error) {
	s.applyTrust()
	secrets := s.node.GetSecrets()
	if secrets.Err != nil {
		return nil, rpcerror.NewUnavailable("replica lacks the current secret of its role")
	}
	return secrets, nil
}
