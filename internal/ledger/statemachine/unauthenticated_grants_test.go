package statemachine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

func TestOnlyAWriteThatFailedAuthenticationReadsItsRejectionRow(t *testing.T) {
	s := newScript(t)
	rejected, accepted := s.newWrite(t, 1, privateStudy, nil, 0), s.newWrite(t, 2, privateStudy, nil, 0)
	results := s.applyUnmodeled(operation{command: NewGrantRejection(getSignedWrite(rejected.command))}, rejected)
	require.Equal(t, reasonBadSignature, results[1].GetRejection().GetReason())
	s.restartLedger()

	// A read of this malformed row fails the entry.
	malformedKey := schema.RejectedCallTable.NewKey().AddBytes(hashSignedGrant(getSignedWrite(accepted.command)))
	require.NoError(t, s.ledger.current.Load().db.Set(malformedKey, nil, pebble.NoSync))
	results = s.applyUnmodeled(rejected, accepted)
	require.Equal(t, reasonBadSignature, results[0].GetRejection().GetReason())
	require.Nil(t, results[1].GetRejection())
}
