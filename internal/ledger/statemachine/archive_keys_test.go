package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestRevocationOfEachReaderOfTheRecordsCountsForTheArchiveKey(t *testing.T) {
	s := newScript(t)
	for index, holder := range []string{"reviewer/a", "auditor/a", "witness/a"} {
		s.requireAccepted(s.newRequest(0, &fedfencev1.Command{Kind: &fedfencev1.Command_RevokeCredential{RevokeCredential: &fedfencev1.RevokeCredential{Holder: holder}}}))
		require.EqualValues(t, index, s.ledger.CountAuditorRevocations(), holder)
	}
}
