package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

func TestRejectedRegistrarCommandsAreBoundedAndBlockNoValidOne(t *testing.T) {
	const unenrolledPatient = 200
	s := newScript(t)
	newRotation := func(patient int) operation {
		o := s.newRotation(patient)
		o.command.Credential = &fedfencev1.Credential{SerialNumber: []byte{1}, Holder: "registrar/actor", ExpiryMs: 1 << 40}
		return o
	}
	rotations := make([]operation, maxRejectedCallCount+1)
	for i := range rotations {
		rotations[i] = newRotation(unenrolledPatient)
	}
	for range 2 {
		for index, result := range s.applyUnmodeled(rotations...) {
			require.Equal(t, []fedfencev1.RejectionReason{reasonNotFound, reasonQuotaExceeded}[index/maxRejectedCallCount], result.Rejection.Reason)
		}
		s.restartLedger()
	}
	require.Len(t, listLiveRows(t, s.ledger, schema.RejectedCallTable), maxRejectedCallCount)
	require.Nil(t, s.applyUnmodeled(newRotation(1))[0].Rejection)
}
