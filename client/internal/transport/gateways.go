package transport

import (
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// hasManyGateways reports whether the gateways carry a load that the voters cannot. See journal/decisions/gateways.md.
func (g serverGroup) hasManyGateways() bool { return len(g.gateways) > maxOpenAttemptCount }

// countPreferredGateways returns how many gateways a call tries before the voters. With one, the voters
// would get the load of a failed gateway. With all, their failure would delay a revocation too long.
func (g serverGroup) countPreferredGateways() int {
	if g.hasManyGateways() {
		return maxOpenAttemptCount
	}
	return min(len(g.gateways), 2)
}

func isVoter(s *Server) bool { return !protocol.IsGateway(s.Name) }

// writeRotation selects the servers of a consent write's overlapping attempts. A gateway
// may be paused or partitioned from the voters, so attempts at gateways never count toward a majority.
type writeRotation struct {
	servers []*Server
	// idleIndexes are the servers without an open attempt, least recently tried first.
	idleIndexes []int
	// openGatewayIndexes are the gateways with an open attempt, oldest first.
	openGatewayIndexes []int
	// majorityCount is a majority of the voters.
	majorityCount, openVoterCount            int
	hasManyGateways, wasLastAttemptAtGateway bool
}

func newWriteRotation(servers []*Server, hasManyGateways bool) *writeRotation {
	r, voterCount := &writeRotation{servers: servers, hasManyGateways: hasManyGateways}, 0
	for index, s := range servers {
		if r.idleIndexes = append(r.idleIndexes, index); isVoter(s) {
			voterCount++
		}
	}
	r.majorityCount = voterCount/2 + 1
	return r
}

func (r *writeRotation) countOpenAttempts() int { return r.openVoterCount + len(r.openGatewayIndexes) }

// takeServer returns the index of the next attempt's server, or -1 if no further attempt may be open.
// A write that isOverdue has at most one attempt at a gateway, and sends at least every second attempt to a voter.
// One that isConfirmed, by a gateway's answer to a probe, starts no attempt at a voter.
func (r *writeRotation) takeServer(isOverdue, isConfirmed bool) int {
	// Attempts at a majority of the voters include one at a member of any majority that can commit.
	maxVoterCount := min(r.majorityCount, maxOpenAttemptCount)
	allowsVoter, allowsGateway := r.openVoterCount < maxVoterCount && !isConfirmed, len(r.openGatewayIndexes) < 2
	if isOverdue && !isConfirmed {
		allowsGateway = len(r.openGatewayIndexes) == 0 && (!allowsVoter || !r.wasLastAttemptAtGateway)
	} else if r.hasManyGateways && !allowsGateway {
		return -1
	}
	idleIndex := slices.IndexFunc(r.idleIndexes, func(index int) bool {
		if isVoter(r.servers[index]) {
			return allowsVoter
		}
		return allowsGateway
	})
	if idleIndex < 0 || r.countOpenAttempts() >= max(maxOpenAttemptCount, maxVoterCount+1) {
		return -1
	}
	index := r.idleIndexes[idleIndex]
	r.idleIndexes, r.wasLastAttemptAtGateway = slices.Delete(r.idleIndexes, idleIndex, idleIndex+1), !isVoter(r.servers[index])
	if r.wasLastAttemptAtGateway {
		r.openGatewayIndexes = append(r.openGatewayIndexes, index)
	} else {
		r.openVoterCount++
	}
	return index
}

// returnServer records the end of the attempt at index.
func (r *writeRotation) returnServer(index int) {
	r.idleIndexes = append(r.idleIndexes, index)
	if isVoter(r.servers[index]) {
		r.openVoterCount--
	} else {
		r.openGatewayIndexes = slices.DeleteFunc(r.openGatewayIndexes, func(openIndex int) bool { return openIndex == index })
	}
}
