package server

import (
	"testing"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// The same request succeeds once ledger-2 is back, but clients do not repeat one with this code.
// If the code changes, update stall-fails-removal.md.
func TestKnownBugRemovalBesideAnAbsentVoterIsAnInvalidArgument(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stopFuncs[2]()
	err := c.removeMember(&fedfencev1.RemoveMemberRequest{Name: "ledger-0", AcceptHistoryLoss: true})
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
}
