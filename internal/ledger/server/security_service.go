package server

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

type securityService struct{ *server }

// RotateSecret needs the certificate authority's signature, because whoever chooses the secret can forge enrollment codes.
func (s securityService) RotateSecret(ctx context.Context, request *fedfencev1.RotateSecretRequest) (*fedfencev1.RotateSecretResponse, error) {
	signed, rotation := request.GetRotation(), new(fedfencev1.RotateSecret)
	if s.node.Cluster.VerifyAuthoritySignature(append([]byte(pki.RotationDomain), signed.GetPayload()...), signed.GetSignature()) != nil {
		return nil, rejectRequest(reasonInvalidArgument, "rotation is not signed by the certificate authority of cluster %v", s.cluster)
	}
	if err := proto.Unmarshal(signed.GetPayload(), rotation); err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "rotation: %v", err)
	}
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_RotateSecret{RotateSecret: rotation},
	})
	return &fedfencev1.RotateSecretResponse{Position: record.GetPosition()}, err
}

func (s securityService) GetNodeTrust(ctx context.Context, _ *fedfencev1.GetNodeTrustRequest) (*fedfencev1.GetNodeTrustResponse, error) {
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	return &fedfencev1.GetNodeTrustResponse{Trust: s.ledger.GetState().NodeTrust}, nil
}

func (s securityService) ReportBackup(context.Context, *fedfencev1.ReportBackupRequest) (*fedfencev1.ReportBackupResponse, error) {
	timeMs, _ := s.replica.GetLedgerTime()
	s.metrics.backupTime.Set(float64(timeMs) / 1000)
	return &fedfencev1.ReportBackupResponse{}, nil
}

// sendHeartbeat adds the trust that the caller lacks to the leader's reply, and omits the revoked aggregators that the leader still remembers.
func (s *server) sendHeartbeat(ctx context.Context, request *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, error) {
	response, err := s.replica.SendHeartbeat(ctx, request)
	state := s.ledger.GetState()
	if err != nil || state.NodeTrust == nil {
		return response, err
	}
	response = proto.CloneOf(response)
	response.Aggregators = slices.DeleteFunc(response.Aggregators, func(presence *fedfencev1.AggregatorPresence) bool {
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
		return nil, newUnavailableError("replica lacks the current secret of its role")
	}
	return secrets, nil
}
