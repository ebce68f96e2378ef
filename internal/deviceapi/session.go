package deviceapi

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/internal/aggregator"
	"github.com/vuong-health-commons/fedfence/internal/poller"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxHeaderSize = 4 << 10
	// requestTimeout bounds the handshake, and a request up to its verified ticket.
	requestTimeout = 10 * time.Second
	// minBytesPerSecond adds time for a model or an update on a slow link.
	minBytesPerSecond = 32 << 10
	// idleTimeout is how long a connection waits for the upload that follows a check-in.
	idleTimeout = 3 * time.Minute
)

// errDone ends a session whose last response announced the close.
var errDone = errors.New("connection is not kept alive")

// session is one device connection.
type session struct {
	*server
	conn *poller.Conn
	tls  *tls.Conn
	// served is set after the first request.
	served bool
}

// exchange holds the buffers of one request and its response. An idle connection has none.
type exchange struct {
	reader *bufio.Reader
	header fasthttp.RequestHeader
	// unreadSize is the part of the request body that was not read yet, or -1 if
	// the next request cannot be found.
	unreadSize int
	body       []byte
	output     []byte
}

func newExchange() *exchange {
	return &exchange{reader: bufio.NewReaderSize(nil, maxHeaderSize), output: make([]byte, 0, 512)}
}

func (s *server) newSession(conn *poller.Conn) poller.Session {
	session := &session{server: s, conn: conn, tls: tls.Server(conn, s.TLS)}
	session.setTimeout(requestTimeout)
	return session.serveRequests
}

func (s *session) setTimeout(timeout time.Duration) {
	_ = s.conn.SetDeadline(time.Now().Add(timeout)) // The next read or write reports a broken connection.
}

func getTransferTimeout(sizeBytes int) time.Duration {
	return requestTimeout + time.Duration(sizeBytes/minBytesPerSecond)*time.Second
}

// serveRequests answers requests until the connection is idle or ends.
func (s *session) serveRequests() error {
	if err := s.tls.Handshake(); err != nil {
		return err
	}
	x := s.exchanges.Get().(*exchange)
	defer s.exchanges.Put(x)
	x.reader.Reset(s.tls)
	defer x.reader.Reset(nil)
	for {
		s.conn.MarkIdle()
		if _, err := x.reader.Peek(1); errors.Is(err, poller.ErrIdle) {
			return nil
		} else if err != nil {
			return err
		}
		s.conn.MarkBusy()
		s.setTimeout(requestTimeout)
		if err := s.serveRequest(x); err != nil {
			return err
		}
		s.served = true
		s.setTimeout(idleTimeout)
	}
}

func (s *session) serveRequest(x *exchange) error {
	path, selection, refusal := s.handleRequest(x)
	outcome := acceptedOutcome
	if refusal != nil {
		outcome = string(refusal.Code)
	}
	s.requests.WithLabelValues(path, outcome).Inc()
	// A client that is still sending would see a reset instead of the refusal.
	if x.unreadSize > 0 {
		s.setTimeout(getTransferTimeout(x.unreadSize))
		if _, err := x.reader.Discard(x.unreadSize); err != nil {
			x.unreadSize = -1
		}
	}
	keepAlive := x.unreadSize >= 0 && !x.header.ConnectionClose() && s.conn.GetOpenCount() <= s.maxKeptCount
	s.setTimeout(getTransferTimeout(len(selection.Task)))
	if err := s.writeResponse(x, selection, refusal, keepAlive); err != nil {
		return err
	}
	if keepAlive {
		return s.conn.Flush()
	}
	err := s.tls.CloseWrite()
	// CloseWrite leaves an expired deadline, but the end of the response is still in the buffer.
	s.setTimeout(getTransferTimeout(len(selection.Task)))
	return errors.Join(errDone, err)
}

func (s *session) writeResponse(x *exchange, selection aggregator.Selection, refusal *protocol.Refusal, keepAlive bool) error {
	status, contentType, body := http.StatusOK, "application/octet-stream", selection.Prefix
	if refusal != nil {
		var err error
		if body, err = json.Marshal(refusal); err != nil {
			return err
		}
		status, contentType = refusal.HTTPStatus(), "application/json"
	}
	out := strconv.AppendInt(append(x.output, "HTTP/1.1 "...), int64(status), 10)
	out = append(append(out, ' '), http.StatusText(status)...)
	out = append(append(out, "\r\nContent-Type: "...), contentType...)
	out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(len(body)+len(selection.Task)), 10)
	if !keepAlive {
		out = append(out, "\r\nConnection: close"...)
	}
	// The connection joins both writes into one system call, so the task is never copied here.
	for _, part := range [][]byte{append(append(out, "\r\n\r\n"...), body...), selection.Task} {
		if _, err := s.tls.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// readBody fills body with the next bytes of the request body.
func (x *exchange) readBody(body []byte) *protocol.Refusal {
	if _, err := io.ReadFull(x.reader, body); err != nil {
		x.unreadSize = -1
		return refuseMalformedRequest("the body is shorter than its Content-Length")
	}
	x.unreadSize -= len(body)
	return nil
}
