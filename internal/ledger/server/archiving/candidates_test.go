package archiving

import (
	"context"
	"io/fs"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
)

// newStalledUploads has measured an upload of minCandidateBytes that took uploadDuration. None of its own uploads ends.
func newStalledUploads(t *testing.T, uploadDuration time.Duration) *candidateUploads {
	uploads := newCandidateUploads(t.Context(), nil, func(ctx context.Context, _ *fedfencev1.UploadCandidateRequest) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}, logarchive.DetachTimeout, slog.New(slog.DiscardHandler))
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

func TestCandidateDeadlineIsTheMiddleOfThePublicationWindow(t *testing.T) {
	study := &fedfencev1.Study{LastRound: &fedfencev1.Round{CloseTimeMs: 100_000}, Config: &fedfencev1.RoundConfig{DurationMs: 4_000}}
	require.EqualValues(t, 115_000, GetCandidateDeadlineMs(study))
	study.Config.DurationMs = 60_000
	require.EqualValues(t, 130_000, GetCandidateDeadlineMs(study))
}

func TestLeaderWaitsForAMissingCandidateNoLongerThanItsUploadWouldTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureWait := func(uploadDuration time.Duration) time.Duration {
			uploads := newStalledUploads(t, uploadDuration)
			uploads.readCandidate = func(context.Context, *fedfencev1.UploadCandidateRequest) ([]byte, error) { return nil, fs.ErrNotExist }
			startTime := time.Now()
			<-uploads.startUpload(&fedfencev1.UploadCandidateRequest{StudyId: 1, Round: 1, SizeBytes: minCandidateBytes}).ended
			return time.Since(startTime)
		}
		require.Equal(t, minRetryDelay, measureWait(20*time.Millisecond))
		require.InEpsilon(t, 500*time.Millisecond, measureWait(500*time.Millisecond), 0.15)
		require.InEpsilon(t, candidateRetryDuration, measureWait(10*time.Second), 0.15)
		require.InEpsilon(t, candidateRetryDuration, measureWait(0), 0.15)
	})
}

func TestOnlyTheFirstUploadAttemptOfACandidateTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureAttempts := func(durations ...time.Duration) time.Duration {
			uploads := newStalledUploads(t, 100*time.Millisecond)
			startTime, attemptCount := time.Now(), 0
			require.NoError(t, uploads.retryUpload(t.Context(), make([]byte, minCandidateBytes), func(ctx context.Context) error {
				attemptCount++
				return timeutil.Sleep(ctx, durations[attemptCount-1])
			}))
			return time.Since(startTime).Round(time.Millisecond)
		}
		require.Equal(t, 2300*time.Millisecond, measureAttempts(time.Hour, 100*time.Millisecond))
		require.Equal(t, 12200*time.Millisecond, measureAttempts(10*time.Second, 10*time.Second))
	})
}
