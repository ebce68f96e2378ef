package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// slowReader takes delay for each KiB.
type slowReader struct {
	io.Reader
	ctx   context.Context
	delay time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if err := timeutil.Sleep(r.ctx, r.delay); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer[:min(len(buffer), 1<<10)])
}

// slowTransport discards each upload, and answers each download with content.
type slowTransport struct {
	content []byte
	delay   time.Duration
}

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {`"0"`}, "Last-Modified": {"Thu, 01 Jan 2026 00:00:00 GMT"}}, Body: http.NoBody}
	if request.Method == http.MethodGet {
		response.Body = io.NopCloser(slowReader{bytes.NewReader(s.content), request.Context(), s.delay})
	} else if _, err := io.Copy(io.Discard, slowReader{request.Body, request.Context(), s.delay}); err != nil {
		return nil, err
	}
	return response, nil
}

func TestTransferTimeoutEndsAStalledTransferButNotASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := make([]byte, 64<<10)
		for delay, expected := range map[time.Duration]error{transferTimeout / 4: nil, 2 * transferTimeout: ErrUnreachable} {
			settings := Settings{Region: "test", Bucket: "history", AccessKeyID: "key", SecretAccessKey: "secret"}
			backend, err := newBackendWithTransport(settings, &url.URL{Scheme: "http", Host: "127.0.0.1"}, slowTransport{content, delay})
			require.NoError(t, err)
			require.ErrorIs(t, backend.PutObject(t.Context(), "model", content), expected)
			_, err = backend.GetObject(t.Context(), "model")
			require.ErrorIs(t, err, expected)
		}
	})
}

func TestOnlyAnS3ListingShowsThatADirectoryIsEmpty(t *testing.T) {
	for body, expected := range map[string]error{
		xml.Header + `<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"></ListBucketResult>`: nil,
		"<html><body>Down for maintenance</body></html>":                                                     ErrUnreachable,
		"<Error><Code>InternalError</Code></Error>":                                                          ErrUnreachable,
		"": ErrUnreachable,
	} {
		settings := Settings{Region: "test", Bucket: "history", AccessKeyID: "key", SecretAccessKey: "secret"}
		backend, err := newBackendWithTransport(settings, &url.URL{Scheme: "http", Host: "127.0.0.1"}, slowTransport{content: []byte(body)})
		require.NoError(t, err)
		_, err = backend.ListNames(t.Context(), "tail", "")
		require.ErrorIs(t, err, expected, body)
		_, err = backend.ListDirectories(t.Context())
		require.ErrorIs(t, err, expected, body)
	}
}
