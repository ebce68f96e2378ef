package archiving

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

func TestModelIsReadOnceAPeerHasAppliedItsRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readModelAfter := func(delay time.Duration) error {
			applyTime := time.Now().Add(delay)
			s := &session{leadership: &leadership{Archiver: &Archiver{config: Config{ReadModel: func(context.Context, uint32, uint64) ([]byte, error) {
				if time.Now().Before(applyTime) {
					return nil, errors.New("version is not committed on this replica")
				}
				return []byte("model"), nil
			}}}}}
			_, err := s.readModel(t.Context(), modelReference{studyID: 1, version: 1})
			return err
		}
		require.NoError(t, readModelAfter(500*time.Millisecond))
		require.Error(t, readModelAfter(time.Minute))
	})
}

// A timeout would set the error of writeTask, and a detached archive would then get no candidates.
func TestModelWriteAtTheMeasuredSpeedDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &session{leadership: &leadership{Archiver: &Archiver{}}, candidates: newStalledUploads(t, 4*time.Second)}
		s.failures.logger = slog.New(slog.DiscardHandler)
		attemptCount := 0
		require.NoError(t, s.retryWrite(t.Context(), minCandidateBytes, func(ctx context.Context) error {
			attemptCount++
			return timeutil.Sleep(ctx, 5*time.Second)
		}))
		require.Equal(t, 1, attemptCount)
	})
}
