package archiving

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// newStalledUploads has measured an upload of minCandidateBytes that took uploadDuration. None of its own uploads ends.
func newStalledUploads(t *testing.T, uploadDuration time.Duration) *candidateUploads {
	uploads := newCandidateUploads(t.Context(), nil, func(ctx context.Context, _ *fedfencev1.UploadCandidateRequest) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}, slog.New(slog.DiscardHandler))
	require.NoError(t, uploads.measureUpload(make([]byte, minCandidateBytes), func() error {
		time.Sleep(uploadDuration)
		return nil
	}))
	return uploads
}

func TestUploadIsSkippedOnlyIfItOutlastsAHoldAndARevocationIsExpected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startsUpload := func(uploadDuration time.Duration, revocationsPerSecond float64) bool {
			request := &fedfencev1.UploadCandidateRequest{StudyId: 1, Round: 1, SizeBytes: minCandidateBytes, RevocationsPerSecond: revocationsPerSecond}
			return newStalledUploads(t, uploadDuration).startUpload(request) != nil
		}
		require.True(t, startsUpload(500*time.Millisecond, 100))
		require.True(t, startsUpload(4*time.Second, 0.1))
		require.False(t, startsUpload(4*time.Second, 0.5))
	})
}

func TestRoundStopsWaitingForAStalledUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads, request := newStalledUploads(t, 0), &fedfencev1.UploadCandidateRequest{StudyId: 1, Round: 1}
		upload := uploads.startUpload(request)
		time.Sleep(maxCandidateWait - time.Millisecond)
		require.Same(t, upload, uploads.startUpload(request))
		time.Sleep(time.Millisecond)
		require.Nil(t, uploads.startUpload(request))
		require.NotNil(t, uploads.startUpload(&fedfencev1.UploadCandidateRequest{StudyId: 1, Round: 2}))
	})
}
