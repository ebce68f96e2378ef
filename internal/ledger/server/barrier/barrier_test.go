package barrier

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadsShareOnlyABarrierThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var barrier Shared
		var startedCount, finishedCount atomic.Int32
		read := func() {
			earlierCount := startedCount.Load()
			assert.NoError(t, barrier.AwaitBarrier(t.Context(), time.Second, func() error {
				startedCount.Add(1)
				time.Sleep(10 * time.Millisecond)
				finishedCount.Add(1)
				return nil
			}))
			assert.Greater(t, finishedCount.Load(), earlierCount)
		}
		startTime := time.Now()
		read()
		read()
		require.Equal(t, 20*time.Millisecond, time.Since(startTime))
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(read)
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
		require.EqualValues(t, 4, finishedCount.Load())
	})
}
