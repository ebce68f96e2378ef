package transport

import (
	"bufio"
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// FuzzReadResponse requires a body of the stated length, and a refusal with a code.
func FuzzReadResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 403 Forbidden\r\nContent-Length: 22\r\n\r\n{\"code\":\"not_covered\"}"))
	f.Add([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"))
	f.Add([]byte("HTTP/1.0 502 Bad Gateway\r\n\r\n<html>"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		message := new(fasthttp.Response)
		body, err := readResponse(bufio.NewReader(bytes.NewReader(stream)), message)
		if err != nil {
			return
		}
		require.LessOrEqual(t, len(body), len(stream))
		if length := message.Header.ContentLength(); length > 0 {
			require.Len(t, body, length)
		}
		if refusal, ok := errors.AsType[*protocol.Refusal](parseRefusal(message.StatusCode(), body)); ok {
			require.NotEmpty(t, refusal.Code)
		}
	})
}
