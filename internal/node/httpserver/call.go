package httpserver

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// A response shows its progress in steps of writeChunkBytes, which take 4 s at 64 kbit/s, or of nodeWriteChunkBytes.
	writeChunkBytes     = 32 << 10
	nodeWriteChunkBytes = 128 << 10
)

// Call is one request in progress. Its connection can time out only while all its calls wait for the client.
// A nil Call, as outside a Server, ignores every method.
type Call struct {
	connection *connection
	progress   netconn.Progress
	isWaiting  atomic.Bool
	// resumeTime is when the call began or last stopped waiting.
	resumeTime time.Time
	// waitCount is the number of waits that have begun.
	waitCount atomic.Uint64

	isMultiplexed bool
	mutex         sync.Mutex
	// stream is nil over HTTP/1.1, and once the handler has returned.
	stream *http.ResponseController
}

type callKey struct{}

// GetCall returns the call of a request's context, or nil.
func GetCall(ctx context.Context) *Call {
	call, _ := ctx.Value(callKey{}).(*Call)
	return call
}

func trackCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connectionKey{}).(*connection)
		if c.rank != poller.Node {
			c.callCount.Add(1)
			defer c.callCount.Add(-1)
			c.server.callCount.Add(1)
			defer c.server.callCount.Add(-1)
		}
		call := &Call{connection: c, isMultiplexed: r.ProtoMajor == 2}
		if call.isMultiplexed {
			call.stream = http.NewResponseController(w)
			defer call.detachStream()
		}
		call.progress.Restart()
		call.EndWait()
		defer call.BeginWait()
		// Only a copy of the request may get another Body: net/http inspects the
		// original to close a connection on which part of the body is unread.
		r = r.WithContext(context.WithValue(r.Context(), callKey{}, call))
		r.Body = trackedBody{r.Body, call}
		next.ServeHTTP(trackedWriter{w, call}, r)
		if call.isMultiplexed && c.rank == poller.Anonymous {
			// Otherwise net/http would wait for the client's window after the call has stopped counting.
			_ = r.Body.Close()
			trackedWriter{w, call}.Flush()
		}
	})
}

// BeginWait records that the call waits for its client, or through its client's fault, until EndWait.
func (c *Call) BeginWait() {
	if c != nil {
		processingTime := time.Since(c.resumeTime)
		c.progress.AddTime(processingTime)
		c.connection.socket.GetProgress().AddTime(processingTime)
		c.waitCount.Add(1)
		c.isWaiting.Store(true)
		c.connection.addProcessingCalls(-1)
	}
}

// EndWait records that the server processes the call.
func (c *Call) EndWait() {
	if c != nil {
		c.connection.addProcessingCalls(1)
		c.isWaiting.Store(false)
		c.resumeTime = time.Now()
	}
}

func (c *Call) isStalled() bool {
	return c != nil && c.isWaiting.Load() && c.connection.socket.IsBehind(&c.progress)
}

// EvictIfStalled implements admission.Holder. It evicts the call even if others on its connection make progress.
func (c *Call) EvictIfStalled() bool {
	isStalled := c.isStalled()
	if isStalled {
		c.EvictCall()
	}
	return isStalled
}

// EvictCall closes the connection, which also ends a write to a full socket. Of a protected connection it ends only the call's stream.
func (c *Call) EvictCall() {
	if c != nil && (c.connection.protectedCount.Load() == 0 || !c.resetStream()) {
		c.connection.socket.EvictConnection()
	}
}

// ProtectConnection keeps the eviction of another call from closing this call's connection, until release is called.
func (c *Call) ProtectConnection() (release func()) {
	if c == nil {
		return func() {}
	}
	c.connection.protectedCount.Add(1)
	return func() { c.connection.protectedCount.Add(-1) }
}

// TryPauseBody reports whether the call may leave its body unread until ResumeBody.
// It may not if that could fill the connection's receive window, and so block the other calls.
func (c *Call) TryPauseBody() bool {
	if c == nil || c.connection.pausedBodyCount.Add(1) < streamWindowsPerConnection {
		return true
	}
	c.ResumeBody()
	return false
}

// ResumeBody follows a successful TryPauseBody.
func (c *Call) ResumeBody() {
	if c != nil {
		c.connection.pausedBodyCount.Add(-1)
	}
}

// EndWhenBlocked ends the call once one read or write has been blocked for timeout, unless the kernel
// is still delivering earlier output. It returns then, or when ctx ends.
func (c *Call) EndWhenBlocked(ctx context.Context, timeout time.Duration) {
	const checksPerTimeout = 10
	for blockedCount, lastWaitCount := 0, uint64(0); c != nil && timeutil.Sleep(ctx, timeout/checksPerTimeout) == nil; {
		if waitCount := c.waitCount.Load(); waitCount != lastWaitCount {
			blockedCount, lastWaitCount = 0, waitCount
		} else if blockedCount++; blockedCount >= checksPerTimeout && c.isStalled() {
			if !c.resetStream() {
				c.connection.socket.EvictConnection()
			}
			return
		}
	}
}

// resetStream fails the reads and writes of an HTTP/2 call, and reports false for any other.
func (c *Call) resetStream() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream != nil {
		expired := time.Unix(1, 0)
		_, _ = c.stream.SetReadDeadline(expired), c.stream.SetWriteDeadline(expired) // HTTP/2 supports both.
	}
	return c.isMultiplexed
}

func (c *Call) detachStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = nil
}

func (c *Call) transferBytes(transfer func([]byte) (int, error), data []byte) (int, error) {
	c.BeginWait()
	defer c.EndWait()
	count, err := transfer(data)
	c.progress.AddBytes(count)
	return count, err
}

type trackedBody struct {
	io.ReadCloser
	call *Call
}

func (b trackedBody) Read(buffer []byte) (int, error) {
	return b.call.transferBytes(b.ReadCloser.Read, buffer)
}

type trackedWriter struct {
	http.ResponseWriter
	call *Call
}

func (w trackedWriter) Write(data []byte) (writtenCount int, err error) {
	chunkBytes := writeChunkBytes
	if w.call.connection.rank == poller.Node {
		chunkBytes = nodeWriteChunkBytes
	}
	for chunk := range slices.Chunk(data, chunkBytes) {
		count, err := w.call.transferBytes(w.ResponseWriter.Write, chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// Flush implements http.Flusher. The next Write reports a failure.
func (w trackedWriter) Flush() {
	w.call.BeginWait()
	defer w.call.EndWait()
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap serves http.ResponseController.
func (w trackedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
