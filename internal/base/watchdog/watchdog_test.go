package watchdog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOperationIsReportedFromItsTimeoutUntilItFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Watchdog{Timeout: time.Second}
		w.StartOperation("read")()
		finishFirst, finishSecond := w.StartOperation("write"), w.StartOperation("write")
		time.Sleep(w.Timeout - time.Millisecond)
		require.NoError(t, w.CheckOperations())
		time.Sleep(2 * time.Millisecond)
		finishFirst()
		require.EqualError(t, w.CheckOperations(), "write has been blocked for more than 1s")
		finishSecond()
		require.NoError(t, w.CheckOperations())
	})
}
