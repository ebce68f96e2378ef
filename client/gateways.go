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
	// hasRefusal is set once one has answered with a retryable error.
	hasRefusal bool
	// remainingFailureCount becomes the number of gateways whenever one accepts or sheds a connection.
	// After that many attempts have failed to connect, they count as down instead of busy.
	remainingFailureCount int
}

func isVoter(s *server) bool { return !protocol.IsGateway(s.Name) }

// avoidsVoters reports whether the gateways are only slow. One that reaches no majority refuses.
func (r *retryState) avoidsVoters() bool {
	return r.usesManyGateways && !r.hasRefusal && (r.remainingFailureCount > 0 || r.countConnectedGateways() > 0)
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
	avoidedVoters := r.avoidsVoters()
	r.hasRefusal, r.remainingFailureCount = r.hasRefusal || result.Answered, max(r.remainingFailureCount-1, 0)
	if result.wasConnected || result.wasShed {
		r.remainingFailureCount = len(slices.DeleteFunc(slices.Clone(r.servers), isVoter))
	}
	if avoidedVoters && !r.avoidsVoters() {
		r.rotationIndex = max(0, slices.IndexFunc(r.servers, isVoter))
	}
}
