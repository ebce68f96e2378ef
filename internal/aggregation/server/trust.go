package server

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

func deriveKeys(secrets *node.Secrets) (macKey, scheduleKey [32]byte) {
	return secrets.DeriveKey("fedfence device MAC v1"), secrets.DeriveKey("fedfence schedule v1")
}

// applyTrust must precede ConfirmFreshness, so that an aggregator that missed a rotation admits no device before it adopts it.
func (s *server) applyTrust(reply *fedfencev1.HeartbeatResponse) {
	previous, trust, isFirst := s.config.GetSecrets(), reply.GetNodeTrust(), s.config.GetTrustPosition() == 0
	s.config.ApplyTrust(trust)
	secrets := s.config.GetSecrets()
	if isFirst && secrets.Generation > 0 || secrets.Generation > previous.Generation+1 {
		s.aggregator.SetMissedRotation(reply.GetTimeMs())
	}
	if secrets == previous {
		return
	}
	macKey, scheduleKey := deriveKeys(secrets)
	if err := s.files.saveRetiredKeys(s.aggregator.RotateKeys(macKey, scheduleKey, reply.GetTimeMs())); err != nil {
		s.config.Logger.Warn("retired ticket keys not saved", "error", err)
	}
}
