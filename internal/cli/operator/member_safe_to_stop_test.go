package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSafeToStopFindsAFileThatIsDeletedDuringTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deletionTime, checkTimes := time.Now().Add(time.Minute), make(map[time.Time]bool)
		reasons, err := waitUntilSafe(t.Context(), 10*time.Minute, time.Second, func(check fileCheck) ([]string, error) {
			if checkTimes[check.startTime] = true; !time.Now().After(deletionTime) {
				return []string{"down"}, nil
			} else if check.startTime.After(deletionTime) {
				return []string{"missing"}, nil
			}
			return nil, nil
		})
		require.NoError(t, err)
		require.Equal(t, []string{"missing"}, reasons)
		require.Len(t, checkTimes, 2)
	})
}

func TestSafeToStopWaitsForACheckThatOutlastsItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkDuration = 5 * time.Second
		reasons, err := waitUntilSafe(t.Context(), time.Minute, time.Second, func(check fileCheck) ([]string, error) {
			if time.Sleep(min(time.Until(check.deadline), checkDuration-time.Since(check.startTime))); time.Since(check.startTime) < checkDuration {
				return []string{"checking"}, nil
			}
			return nil, nil
		})
		require.NoError(t, err)
		require.Empty(t, reasons)
	})
}
