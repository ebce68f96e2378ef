package server

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

func deriveKeys(secrets *node.Secrets) (macKey, scheduleKey [32]byte) {
	return secrets.DeriveKey("fedfence device MAC v1"), secrets.DeriveKey("fedfence schedule v1")
}

// applyTrust must precede ConfirmFreshness, so that an aggregator that missed a rotation admits no device before it adopts it.
func (s *server) applyTrust(trust *fedfencev1.NodeTrust) {
	previous := s.config.GetSecrets()
	s.config.ApplyTrust(trust)
	if secrets := s.config.GetSecrets(); secrets != previous {
		s.aggregator.RotateKeys(deriveKeys(secrets))
	}
}
