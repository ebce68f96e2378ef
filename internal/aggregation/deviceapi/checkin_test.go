package deviceapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryLimiterAllows2000RefusalsAndRefillsIn10Seconds(t *testing.T) {
	limiter, startTime := newRetryLimiter(), time.Now()
	for _, elapsedTime := range []time.Duration{0, 10 * time.Second} {
		require.True(t, limiter.AllowN(startTime.Add(elapsedTime), 2000))
		require.False(t, limiter.AllowN(startTime.Add(elapsedTime+4*time.Millisecond), 1))
	}
}
