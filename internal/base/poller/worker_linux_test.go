package poller

import (
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedSessionsDelayNoQueuedSession(t *testing.T) {
	const sessionCount = maxIdleWorkerCount + 100
	var started sync.WaitGroup
	l := &loop{config: Config{NewSession: func(*Conn) Session {
		return func() error {
			started.Done()
			started.Wait()
			return io.EOF
		}
	}}}
	started.Add(sessionCount)
	for range sessionCount {
		c := l.newConnection(-1)
		// A second event must not start a second worker for the connection.
		l.notifyConnection(c)
		l.notifyConnection(c)
	}
	l.workers.stopWorkers()
	require.Zero(t, l.openCount.Load())
}
