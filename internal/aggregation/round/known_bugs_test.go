package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestKnownBugPublishedUploadGetsRoundClosedAfterItsRecordHasExpired(t *testing.T) {
	f := newSmallFixture(t)
	upload := f.newUpload(0, 1, 5)
	require.Nil(t, f.sendUpload(upload))
	f.runLateStages(func() { require.Nil(t, f.sendUpload(upload)) })
	f.advanceTime(resendRetentionTime + time.Second)
	f.getOpenRound(1)
	f.publishRound(3, "origin")
	refusal := f.sendUpload(upload)
	require.NotNil(t, refusal)
	require.Equal(t, protocol.CodeRoundClosed, refusal.Code, "if the outcome is now left open, update resent-upload-refused-although-published.md")
}
