package statemachine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// newGrantRejection returns the command that release 1716145b proposes for a write that failed authentication.
func newGrantRejection(write *fedfencev1.SignedPayload, hasSignerKey bool) *fedfencev1.Command {
	value := hashSignedGrant(write)
	if !hasSignerKey {
		value = append(value, 0)
	}
	return &fedfencev1.Command{Kind: &fedfencev1.Command_RejectGrant{RejectGrant: value}}
}

func TestOnlyAWriteThatFailedAuthenticationReadsItsRejectionRow(t *testing.T) {
	s := newScript(t)
	rejected, accepted := s.newWrite(t, 1, privateStudy, nil, 0), s.newWrite(t, 2, privateStudy, nil, 0)
	results := s.applyUnmodeled(operation{command: newGrantRejection(GetSignedWrite(rejected.command), false)}, rejected)
	require.Equal(t, reasonBadSignature, results[1].GetRejection().GetReason())
	s.restartLedger()

	// A read of this malformed row fails the entry.
	malformedKey := schema.RejectedCallTable.NewKey().AddBytes(hashSignedGrant(GetSignedWrite(accepted.command)))
	require.NoError(t, s.ledger.current.Load().db.Set(malformedKey, nil, pebble.NoSync))
	results = s.applyUnmodeled(rejected, accepted)
	require.Equal(t, reasonBadSignature, results[0].GetRejection().GetReason())
	require.Nil(t, results[1].GetRejection())
}

func TestWritesWithoutASignerKeyUseOnlyHalfOfTheRejectionLimit(t *testing.T) {
	s := newScript(t)
	for _, hasSignerKey := range []bool{false, true} {
		rejections := make([]operation, maxUnauthenticatedGrantCount/2+1)
		for i := range rejections {
			rejections[i].command = newGrantRejection(&fedfencev1.SignedPayload{Payload: fmt.Append(nil, hasSignerKey, i)}, hasSignerKey)
		}
		for index, result := range s.applyUnmodeled(rejections...) {
			require.Equal(t, []fedfencev1.RejectionReason{reasonBadSignature, reasonQuotaExceeded}[2*index/maxUnauthenticatedGrantCount], result.Rejection.Reason)
		}
	}
}
