package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// timeoutPerByte is 1 s per MB.
const timeoutPerByte = time.Microsecond

var errAttemptTimeout = errors.New("no reply within the attempt timeout")

// attemptContext is the context of one attempt. Unlike a context with a
// deadline, its timeout can grow, because a response's size is not known in advance.
type attemptContext struct {
	context.Context
	server *server
	// session is nil for a pooled call.
	session *sessionCache
	cancel  context.CancelCauseFunc

	mutex    sync.Mutex
	timer    *time.Timer
	deadline time.Time
}

type attemptContextKey struct{}

func newAttemptContext(parent context.Context, target *server, session *sessionCache, timeout time.Duration) *attemptContext {
	a := &attemptContext{server: target, session: session, deadline: time.Now().Add(timeout)}
	a.Context, a.cancel = context.WithCancelCause(parent)
	a.timer = time.AfterFunc(timeout, func() { a.cancel(errAttemptTimeout) })
	return a
}

// Value lets the HTTP client find the attempt below the contexts that Connect derives.
func (a *attemptContext) Value(key any) any {
	if key == (attemptContextKey{}) {
		return a
	}
	return a.Context.Value(key)
}

// extendTimeout allows for the transfer of byteCount more bytes.
func (a *attemptContext) extendTimeout(byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deadline = a.deadline.Add(time.Duration(byteCount) * timeoutPerByte)
	a.timer.Reset(time.Until(a.deadline))
}

// runWithoutTimeout runs the caller's handler of a stream message, and then
// allows nextTimeout for the next message.
func (a *attemptContext) runWithoutTimeout(nextTimeout time.Duration, handle func() error) error {
	a.timer.Stop()
	err := handle()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deadline = time.Now().Add(nextTimeout)
	a.timer.Reset(nextTimeout)
	return err
}

func (a *attemptContext) releaseResources() {
	a.timer.Stop()
	a.cancel(nil)
}

// timeoutExtendingReader extends an attempt's timeout for each byte read, so a
// stalled transfer times out however large it claims to be.
type timeoutExtendingReader struct {
	io.Reader
	attempt *attemptContext
}

func (r timeoutExtendingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if count > 0 {
		r.attempt.extendTimeout(count)
	}
	return count, err
}
