package httpserver

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// writeChunkBytes is the step in which a response shows its progress.
const writeChunkBytes = 128 << 10

// Call is one request in progress. Its connection can time out only while all its calls wait for the client.
// A nil Call, as outside a Server, ignores every method.
type Call struct {
	connection *connection
	progress   netconn.Progress
	isWaiting  atomic.Bool
	// resumeTime is when the call began or last stopped waiting.
	resumeTime time.Time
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
		if !c.isNode {
			c.callCount.Add(1)
			defer c.callCount.Add(-1)
			c.server.callCount.Add(1)
			defer c.server.callCount.Add(-1)
		}
		call := &Call{connection: c}
		call.progress.Restart()
		call.EndWait()
		defer call.BeginWait()
		// Only a copy of the request may get another Body: net/http inspects the
		// original to close a connection on which part of the body is unread.
		r = r.WithContext(context.WithValue(r.Context(), callKey{}, call))
		r.Body = trackedBody{r.Body, call}
		next.ServeHTTP(trackedWriter{w, call}, r)
	})
}

// BeginWait records that the call waits for its client, or through its client's fault, until EndWait.
func (c *Call) BeginWait() {
	if c != nil {
		processingTime := time.Since(c.resumeTime)
		c.progress.AddTime(processingTime)
		c.connection.socket.GetProgress().AddTime(processingTime)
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

// EvictIfStalled implements admission.Holder. It closes the connection even if its other calls make progress.
func (c *Call) EvictIfStalled() bool {
	return c != nil && c.isWaiting.Load() && c.connection.socket.EvictIfBehind(&c.progress)
}

// EvictConnection closes the connection of the call.
func (c *Call) EvictConnection() {
	if c != nil {
		c.connection.socket.EvictConnection()
	}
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
	for chunk := range slices.Chunk(data, writeChunkBytes) {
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
