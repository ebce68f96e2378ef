package poller

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputIsFollowedByFinishBatch(t *testing.T) {
	var isFinished atomic.Bool
	address, _, _ := startEchoServer(t, Config{MaxConnectionCount: 10, FinishBatch: func() { isFinished.Store(true) }}, time.Minute)
	require.NoError(t, readByte(dialAndSendByte(t, address), time.Minute))
	require.Eventually(t, isFinished.Load, time.Minute, time.Millisecond)
}
