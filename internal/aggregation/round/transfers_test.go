package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

func TestShareDistinguishesUnfinishedTransfersFromDropouts(t *testing.T) {
	const complete, dropout, incompleteUpload, lateDownload = 0, 1, 2, 3
	f := newSmallFixture(t)
	f.openChangedRound(func(study *fedfencev1.Study) { study.LastRound.OpenTimeMs = openTimeMs })
	f.advanceTime(3500 * time.Millisecond)
	f.newUpload(dropout, 1, 1)
	for _, mandate := range []uint32{complete, incompleteUpload} {
		body := f.signUpload(f.newUpload(mandate, 1, 1), f.keys[mandate])
		require.Nil(t, f.ScreenUpload(body, len(body)))
		if mandate == complete {
			require.Nil(t, f.HandleUpload(body))
		}
	}
	reply, refusal := f.CheckInSession(t.Context(), f.newCheckIn(lateDownload, f.keys[lateDownload]))
	require.Nil(t, refusal)
	require.Equal(t, 6500*time.Millisecond, reply.Downloads[0].RemainingTime)
	reply.Downloads[0].ReportLate()

	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 2})
	require.NoError(t, err)
	unfinished, err := consent.ParseBitmap(response.GetUnfinishedTransfers())
	require.NoError(t, err)
	require.Equal(t, []uint32{incompleteUpload, lateDownload}, unfinished.ToArray())
	require.Equal(t, []uint32{3: 1, 9: 0}, response.GetArrivalCounts())
}
