package operator

// Each copy of a single voter's directory is a majority, and a move to another machine leaves a copy behind.
// A single voter therefore stays on loopback, and only a restore, which fences the original, moves its ledger.

import (
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// listVoters returns the voters other than the one with excludedName.
func listVoters(status *fedfencev1.GetClusterStatusResponse, excludedName string) (voters []protocol.Server) {
	for _, member := range status.GetMembers() {
		if member.GetVoter() && member.GetName() != excludedName {
			voters = append(voters, protocol.Server{Name: member.GetName(), Address: member.GetAddress()})
		}
	}
	return voters
}

func checkAddedAddress(status *fedfencev1.GetClusterStatusResponse, added protocol.Server) error {
	if voters := listVoters(status, ""); len(voters) == 1 && node.AreOnLoopback(voters) && !node.AreOnLoopback([]protocol.Server{added}) {
		return fmt.Errorf("%s is the only voter, on loopback, so %s cannot join it: move the cluster to other machines with 'fedfence restore'", voters[0].Name, added.Address)
	}
	return nil
}

func checkRemainingVoters(status *fedfencev1.GetClusterStatusResponse, removedName string) error {
	if voters := listVoters(status, removedName); len(listVoters(status, "")) == 2 && len(voters) == 1 && !node.AreOnLoopback(voters) {
		return fmt.Errorf("%s would be the only voter, which must be on loopback: add another replica first", voters[0].Name)
	}
	return nil
}
