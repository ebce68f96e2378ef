package httpserver

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"time"
)

// maxBufferedBodyBytes is the size above which a response is chunked, so that the handler waits for its transfer.
const maxBufferedBodyBytes = 16 << 10

var writers = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}

// responseWriter is the http.ResponseWriter of a small call. It has no trailers and no informational responses.
type responseWriter struct {
	// output keeps its first error, which Flush returns.
	output *bufio.Writer
	header http.Header
	status int
	body   []byte
	// chunks is nil until the body exceeds maxBufferedBodyBytes.
	chunks io.WriteCloser
}

func newResponseWriter(destination io.Writer, isLast bool) *responseWriter {
	w := &responseWriter{output: writers.Get().(*bufio.Writer), header: make(http.Header)}
	w.output.Reset(destination)
	if isLast {
		w.header.Set("Connection", "close")
	}
	return w
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *responseWriter) Write(data []byte) (int, error) {
	if w.chunks == nil {
		if len(w.body)+len(data) <= maxBufferedBodyBytes {
			w.body = append(w.body, data...)
			return len(data), nil
		}
		w.sendHeader("Transfer-Encoding", "chunked")
		w.chunks = httputil.NewChunkedWriter(w.output)
		_, _ = w.chunks.Write(w.body)
	}
	return w.chunks.Write(data)
}

// sendHeader takes the field that delimits the body.
func (w *responseWriter) sendHeader(name, value string) {
	w.WriteHeader(http.StatusOK)
	w.header.Set(name, value)
	w.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	_, _ = w.output.WriteString("HTTP/1.1 " + strconv.Itoa(w.status) + " " + http.StatusText(w.status) + "\r\n")
	_ = w.header.Write(w.output)
	_, _ = w.output.WriteString("\r\n")
}

func (w *responseWriter) finishResponse() (err error) {
	defer writers.Put(w.output)
	defer w.output.Reset(nil)
	if w.chunks == nil {
		w.sendHeader("Content-Length", strconv.Itoa(len(w.body)))
		_, err = w.output.Write(w.body)
	} else if err = w.chunks.Close(); err == nil {
		_, err = w.output.WriteString("\r\n")
	}
	return errors.Join(err, w.output.Flush())
}
