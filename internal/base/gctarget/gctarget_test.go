package gctarget

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentIsBounded(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 512 << 20: 100, 1 << 30: 50, 2 << 30: 25, 4 << 30: 12, 1 << 40: 12} {
		require.Equal(t, expected, computePercent(liveBytes), "liveBytes=%d", liveBytes)
	}
}

func TestTargetFollowsLiveHeap(t *testing.T) {
	waitForPercent := func(expected uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			return readMetric("/gc/gogc:percent") == expected
		}, time.Minute, time.Millisecond)
	}
	t.Setenv("GOGC", "")
	StartAdjusting()
	table := make([]byte, 1000<<20) // Its pages are never touched.
	waitForPercent(51)
	runtime.KeepAlive(table)
	waitForPercent(100)
}
