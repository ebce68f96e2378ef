package cpupriority

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPriorityAndTimerSlackApplyToPresentAndLaterThreads(t *testing.T) {
	const threadCount = 32
	initial, err := unix.SchedGetAttr(0, 0)
	if err != nil || initial.Policy != unix.SCHED_NORMAL {
		t.Skipf("the process does not have the default scheduling policy: %v", err)
	}
	require.NoError(t, LowerPriority())
	CoalesceTimers()
	var locked, threads sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		threads.Go(func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if slackNs, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); assert.NoError(t, err) {
				assert.Equal(t, timerSlackNs, slackNs)
			}
			if attributes, err := unix.SchedGetAttr(0, 0); assert.NoError(t, err) {
				assert.Equal(t, max(initial.Nice, loweredNice), attributes.Nice)
			}
		})
	}
	threads.Wait()
}
