package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

func TestCopyOfASingleVoterLeadsOnlyIfTheArchiveHasNoLaterRecord(t *testing.T) {
	r := newScriptedReplica(t)
	r.latestMembership.members = r.latestMembership.members[:1]
	r.updateIdentity(func(identity *peerv1.Identity) { identity.RollbackSuspected = true })
	r.config.HasLogArchive = true
	r.SetTime(electionDelay, 0)
	require.Contains(t, r.evaluateColdStart().blockingReason, "briefly for the log archive")
	r.tickCount = archiveTimeoutTicks
	require.Empty(t, r.evaluateColdStart().blockingReason)
	r.ObserveArchiveEnd(1)
	require.Contains(t, r.evaluateColdStart().blockingReason, "the log archive has position 1")
	r.ObserveArchiveEnd(0)
	require.Empty(t, r.evaluateColdStart().blockingReason)
}
