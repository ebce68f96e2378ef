package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

type (
	progressKey struct{}
	activityKey struct{}
)

// ObserveActivity returns a context in whose calls a ProgressClient reports each part of a response to RecordActivity.
func (h *LinkHealth) ObserveActivity(ctx context.Context, peer string) context.Context {
	return context.WithValue(ctx, activityKey{}, func() { h.RecordActivity(peer, time.Now()) })
}

// WithProgressTimeout returns a context for one call of a ProgressClient. It ends once no byte of the request's
// or the response's body has been transferred for timeout, so a slow link can carry a body of any size.
func WithProgressTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for %v: %w", timeout, context.DeadlineExceeded)) })
	return context.WithValue(ctx, progressKey{}, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

// RecordProgress restarts the timeout of a context of WithProgressTimeout.
func RecordProgress(ctx context.Context) { ctx.Value(progressKey{}).(func())() }

// ProgressClient is a Connect HTTP client that reports progress to WithProgressTimeout.
type ProgressClient struct{ Client *http.Client }

// Do implements connect.HTTPClient.
func (c ProgressClient) Do(request *http.Request) (*http.Response, error) {
	return sendWithProgress(request, c.Client.Do)
}

// ProgressTransport is ProgressClient for a library that takes a transport.
type ProgressTransport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t ProgressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return sendWithProgress(request, t.RoundTripper.RoundTrip)
}

func sendWithProgress(request *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	recordProgress, isTimed := request.Context().Value(progressKey{}).(func())
	if isTimed && request.Body != nil && request.Body != http.NoBody {
		request = request.WithContext(request.Context())
		request.Body = progressBody{chunkedBody{request.Body}, recordProgress}
	}
	response, err := send(request)
	if isTimed && err == nil {
		response.Body = progressBody{response.Body, recordProgress}
	}
	if recordActivity, isObserved := request.Context().Value(activityKey{}).(func()); isObserved && err == nil {
		response.Body = progressBody{response.Body, recordActivity}
	}
	return response, err
}

type progressBody struct {
	io.ReadCloser
	recordProgress func()
}

func (b progressBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.recordProgress()
	}
	return count, err
}

// chunkedBody limits each read, which HTTP/2 sends as one frame, to maxQueuedBytes.
type chunkedBody struct{ io.ReadCloser }

func (b chunkedBody) Read(buffer []byte) (int, error) {
	return b.ReadCloser.Read(buffer[:min(len(buffer), maxQueuedBytes)])
}
