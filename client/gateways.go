package client

import (
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// hasManyGateways reports whether the gateways carry a load that the voters cannot. A backlog that
// moved on to the voters would saturate the leader, and so sustain itself. See journal/gateways.md.
func (g serverGroup) hasManyGateways() bool { return len(g.gateways) > maxOpenAttemptCount }

// countPreferredGateways returns how many gateways a call tries before the voters. With one, the voters
// would get the load of a failed gateway. With all, their failure would delay a revocation too long.
func (g serverGroup) countPreferredGateways() int {
	if g.hasManyGateways() {
		return maxOpenAttemptCount
	}
	return min(len(g.gateways), 2)
}

// gatewayEvidence is what a call's attempts have shown about the gateways.
type gatewayEvidence struct {
	// usesManyGateways is set if the call prefers gateways, and its group hasManyGateways.
	usesManyGateways bool
	// hasBusyGateway is set once one has accepted or shed a connection, and hasRefusal once one has answered with a retryable error.
	hasBusyGateway, hasRefusal bool
}

func isVoter(s *server) bool { return !protocol.IsGateway(s.Name) }

// avoidsVoters reports whether the gateways are only slow. One that reaches no majority refuses.
func (r *retryState) avoidsVoters() bool {
	return r.usesManyGateways && !r.hasRefusal && (r.hasBusyGateway || r.countConnectedGateways() > 0)
}

// countConnectedGateways counts the open attempts whose request a gateway has accepted.
func (r *retryState) countConnectedGateways() (count int) {
	for index, s := range r.servers {
		if !isVoter(s) && r.isConnected[index].Load() {
			count++
		}
	}
	return count
}

func (r *retryState) recordGatewayFailure(result attemptResult) {
	if result.Answered && r.avoidsVoters() {
		r.rotationIndex = max(0, slices.IndexFunc(r.servers, isVoter))
	}
	r.hasBusyGateway = r.hasBusyGateway || result.wasConnected || result.wasCongested
	r.hasRefusal = r.hasRefusal || result.Answered
}
