package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// planEmptyJoin plans the admission of a process with an empty disk that has the name of the voter b.
func (r *scriptedReplica) planEmptyJoin(address string) membershipPlan {
	return r.planJoin(&peerv1.Join{Member: &v1.Member{Name: "b", Address: address, Incarnation: 1 << 40}, Replace: true})
}

func TestKnownBugOneOfFourVotersCannotRejoinWithAnEmptyDisk(t *testing.T) {
	r := newScriptedReplica(t)
	require.NotEmpty(t, r.planEmptyJoin("b:1").members)
	r.membership.members = r.membership.listMembersWith(&v1.Member{Name: "d", Address: "d:1", RaftId: 100, Voter: true})
	require.Contains(t, r.planEmptyJoin("b:1").response.String(), "waiting for another member to vote again",
		"if it is now admitted, update even-membership-needs-operator.md")
}

// The replica has just received a probe from b at the address b:1.
func TestKnownBugProcessAtAnotherAddressReplacesAReachableVoter(t *testing.T) {
	planned := committedMembership{members: newScriptedReplica(t).planEmptyJoin("other:1").members}
	require.Equal(t, "other:1", planned.findByName("b").GetAddress(), "if it is now refused, update init-add-reuses-voter-name.md")
}
