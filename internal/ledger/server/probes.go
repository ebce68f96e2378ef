package server

import (
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// leaderGracePeriod outlasts an election. With the 3.5 s for which a confirmation is valid, a write still leaves a partitioned gateway within 10 s.
const leaderGracePeriod = 4 * time.Second

var errProbeConfirmed = errors.New("the handshake is a probe, and this replica reaches a leader")

// answerProbes makes config end a handshake with protocol.ProbeALPN before any cryptography, if the replica reached a leader within
// leaderGracePeriod. Any other probe fails the negotiation of a protocol.
func (s *server) answerProbes(config *tls.Config) *tls.Config {
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, protocol.ProbeALPN) && s.hasReachedLeaderWithin(leaderGracePeriod) {
			return nil, errProbeConfirmed
		}
		return getConfig(hello)
	}
	return config
}

func (s *server) hasReachedLeaderWithin(duration time.Duration) bool {
	leaderTime := s.leaderTime.Load()
	return leaderTime != nil && time.Since(*leaderTime) < duration
}

// checkLeader reports whether the replica has a leader and applies entries, and sets leaderTime if that leader also answers promptly.
func (s *server) checkLeader() bool {
	status := s.replica.GetStatus()
	hasLeader := status.GetLeader() != "" && !status.GetStalled()
	if hasLeader && status.GetServing() && s.replica.HasLeaderRoundTrip() {
		s.leaderTime.Store(new(time.Now()))
	}
	return hasLeader
}
