package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// slowReader takes delay for each byte.
type slowReader struct {
	io.ReadCloser
	ctx   context.Context
	delay time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if timeutil.Sleep(r.ctx, r.delay) != nil {
		return 0, context.Cause(r.ctx)
	}
	return r.ReadCloser.Read(buffer[:1])
}

// echoTransport answers with the request's body, at a delay per byte in both directions.
type echoTransport struct{ delay time.Duration }

func (e echoTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(slowReader{request.Body, request.Context(), e.delay})
	if err != nil {
		return nil, err
	}
	return &http.Response{Body: slowReader{io.NopCloser(bytes.NewReader(body)), request.Context(), e.delay}}, nil
}

func TestProgressTimeoutEndsAStalledTransferButNotASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transferBody := func(delay time.Duration) error {
			ctx, cancel := WithProgressTimeout(t.Context(), 2*time.Second)
			defer cancel()
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://127.0.0.1", bytes.NewReader(make([]byte, 1000)))
			require.NoError(t, err)
			response, err := ProgressClient{&http.Client{Transport: echoTransport{delay}}}.Do(request)
			if err != nil {
				return err
			}
			_, err = io.ReadFull(response.Body, make([]byte, 1000))
			return errors.Join(err, response.Body.Close())
		}
		require.NoError(t, transferBody(time.Second/2))
		require.ErrorIs(t, transferBody(3*time.Second), context.DeadlineExceeded)
	})
}

// framingTransport sends a request's body at 100 kB/s, in frames of the largest size that net/http uses.
type framingTransport struct{}

func (framingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for frame := make([]byte, 512<<10); ; {
		count, err := request.Body.Read(frame)
		if errors.Is(err, io.EOF) {
			return &http.Response{Body: http.NoBody}, nil
		}
		if err := errors.Join(err, timeutil.Sleep(request.Context(), time.Duration(count)*10*time.Microsecond)); err != nil {
			return nil, err
		}
	}
}

func TestLargeFramesDoNotHideTheProgressOfARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WithProgressTimeout(t.Context(), pingTimeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://127.0.0.1", bytes.NewReader(make([]byte, 1<<20)))
		require.NoError(t, err)
		response, err := ProgressClient{&http.Client{Transport: framingTransport{}}}.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	})
}
