package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestUncommittedRevocationIsResubmittedOnlyIfItEndsNoLaterGrant(t *testing.T) {
	s := newScript(t)
	earlier := s.requireReasons(0, s.newExpiringGrant(0)).Record
	revokeAll := s.wrapPayload(&protocol.Revocation{Header: s.newHeader(), Study: protocol.AllStudies}).command
	removal := s.wrapPayload(&protocol.DeviceRemoval{Header: s.newHeader(), Key: s.key}).command
	needsResubmission := func(command *fedfencev1.Command, position uint64, timeMs int64, isCommitted bool) bool {
		isNeeded, err := s.ledger.NeedsResubmission(&fedfencev1.Record{Command: command, Position: position, TimeMs: timeMs}, isCommitted)
		require.NoError(t, err)
		return isNeeded
	}
	require.True(t, needsResubmission(revokeAll, earlier.Position, earlier.TimeMs, false))
	require.False(t, needsResubmission(removal, earlier.Position, earlier.TimeMs, false))
	require.True(t, needsResubmission(removal, earlier.Position, earlier.TimeMs, true))

	s.advanceLedgerTime(1)
	grant := s.newWrite(t, 1, testStudyCount, &scopes[0], 1<<40).grant
	grant.Header, grant.Validity = s.newHeader(), s.newValidity()
	later := s.requireReasons(0, s.wrapPayload(grant)).Record
	require.True(t, needsResubmission(revokeAll, later.Position, later.TimeMs, false))
	require.False(t, needsResubmission(revokeAll, earlier.Position, later.TimeMs, false), "the later grant has a lagging time")
	require.False(t, needsResubmission(revokeAll, later.Position, earlier.TimeMs, false), "the later grant has a reused position")
	require.True(t, needsResubmission(revokeAll, earlier.Position, earlier.TimeMs, true), "a committed revocation must end the earlier grant")
}
