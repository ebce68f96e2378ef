package generator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestGrantConflictNeedsALaterWrite(t *testing.T) {
	t.Parallel()
	for currentPosition, isConflict := range map[uint64]bool{0: false, 7: false, 8: true} {
		request := history.Request{Attempts: []history.Attempt{{Outcome: history.Refused, Code: history.CodeGrantConflict}}}
		err := &client.RejectionError{Rejection: &fedfencev1.Rejection{CurrentPosition: currentPosition}}
		relabelFalseConflict(&request, &protocol.Grant{PreviousPosition: 7}, err)
		require.Equal(t, isConflict, request.GetLastAttempt().Code == history.CodeGrantConflict, "current position %d", currentPosition)
	}
}
