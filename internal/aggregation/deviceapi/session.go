package deviceapi

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const maxHeaderSize = 4 << 10

// errDone ends a session whose last response announced the close.
var errDone = errors.New("connection is not kept alive")

// tlsConnection is a *tls.Conn or a *tlspsk.Conn.
type tlsConnection interface {
	io.ReadWriter
	CloseWrite() error
}

// session is one device connection.
type session struct {
	*server
	conn *poller.Conn
	// tls is nil before the handshake.
	tls tlsConnection
	// chain has the device that has authenticated the connection, if any.
	chain tlspsk.Chain
	// chainKey is set from the authentication of a crypto/tls connection until its response.
	chainKey        [sha256.Size]byte
	hasIssuedTicket bool
	servedCount     int
	// downloads are those of the last response, until the next request begins.
	downloads      []round.Download
	downloadTimers []*time.Timer
}

// requestBuffers holds the buffers of one request and its response. An idle connection has none.
type requestBuffers struct {
	input monitoredReader
	// reader reads from input.
	reader *bufio.Reader
	header fasthttp.RequestHeader
	// unreadSize is the part of the request body that was not read yet, or -1 if
	// the next request cannot be found.
	unreadSize    int
	isLastRequest bool
	body          []byte
	// checkIn holds a check-in while body holds the upload that follows it.
	checkIn []byte
	output  []byte
}

// monitoredReader tells a failed connection from a malformed header, which the parser's errors do not.
type monitoredReader struct {
	source    io.Reader
	hasFailed bool
}

func (r *monitoredReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.hasFailed = err != nil && count == 0
	return count, err
}

func newRequestBuffers() *requestBuffers {
	return &requestBuffers{reader: bufio.NewReaderSize(nil, maxHeaderSize), output: make([]byte, 0, 512)}
}

func (s *server) newSession(conn *poller.Conn) poller.Session {
	return (&session{server: s, conn: conn}).serveRequests
}

// serveRequests answers requests until the connection is idle or ends.
func (s *session) serveRequests() (err error) {
	defer func() {
		if err != nil {
			s.endDownloads(len(s.downloads) > 0 && !errors.Is(err, errDone) && s.conn.HasUnsentOutput())
		}
	}()
	if s.tls == nil {
		if err := s.runHandshake(); err != nil {
			return err
		}
	}
	buffers := s.bufferPool.Get().(*requestBuffers)
	defer s.bufferPool.Put(buffers)
	buffers.input = monitoredReader{source: s.tls}
	defer func() { buffers.input.source = nil }()
	buffers.reader.Reset(&buffers.input)
	for {
		s.conn.MarkIdle()
		if _, err := buffers.reader.Peek(1); errors.Is(err, poller.ErrIdle) {
			return nil
		} else if err != nil {
			return err
		}
		s.conn.MarkBusy()
		s.endDownloads(false)
		if err := s.serveRequest(buffers); err != nil {
			return err
		}
		s.servedCount++
	}
}

func (s *session) serveRequest(buffers *requestBuffers) error {
	path, reply, refusal := s.handleRequest(buffers)
	s.Metrics.countRequest(path, refusal)
	if refusal == round.ErrOutcomeUnknown {
		return refusal
	}
	// A client that is still sending would see a reset instead of the refusal.
	if buffers.unreadSize > 0 {
		if _, err := buffers.reader.Discard(buffers.unreadSize); err != nil {
			buffers.unreadSize = -1
		}
	}
	isChainAlive := s.continueChain(reply)
	hasTicket := isChainAlive && !s.hasIssuedTicket
	s.hasIssuedTicket = s.hasIssuedTicket || hasTicket
	keepAlive := s.keepsConnection(buffers, reply.HasAssignment && path == protocol.SessionPath, isChainAlive)
	s.beginDownloads(reply)
	err := s.writeResponse(buffers, reply, refusal, keepAlive, hasTicket)
	if clear(s.chainKey[:]); err != nil {
		s.endDownloads(true)
		return err
	}
	if keepAlive {
		return s.flushResponse()
	}
	if err := s.tls.CloseWrite(); err != nil {
		return errors.Join(errDone, err)
	}
	// Only a request for the close promises that no Finished follows early data. After a close, that segment would reset the response.
	if conn, isResumed := s.tls.(*tlspsk.Conn); isResumed && !conn.IsEstablished() && !buffers.header.ConnectionClose() && s.flushResponse() == nil {
		_, _ = conn.Read(buffers.output[:1])
	}
	return errDone
}

func (s *session) writeResponse(buffers *requestBuffers, reply round.Reply, refusal *protocol.Refusal, keepAlive, hasTicket bool) (err error) {
	status, contentType := http.StatusOK, "application/octet-stream"
	if refusal != nil {
		body, err := json.Marshal(refusal)
		if err != nil {
			return err
		}
		status, contentType, reply.Parts = refusal.HTTPStatus(), "application/json", [][]byte{body}
	}
	out := strconv.AppendInt(append(buffers.output, "HTTP/1.1 "...), int64(status), 10)
	out = append(append(out, ' '), http.StatusText(status)...)
	out = append(append(out, "\r\nContent-Type: "...), contentType...)
	out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(reply.GetSize()), 10)
	if encoded := s.ServerList.GetUpdate(string(buffers.header.Peek(protocol.ServerListHeader))); encoded != "" {
		out = append(append(out, "\r\n"+protocol.ServerListHeader+": "...), encoded...)
	}
	if hasTicket {
		if out, err = s.issueTicket(out); err != nil {
			return err
		}
	}
	if !keepAlive {
		out = append(out, "\r\nConnection: close"...)
	}
	if out = append(out, "\r\n\r\n"...); len(reply.Parts) > 0 {
		out, reply.Parts = append(out, reply.Parts[0]...), reply.Parts[1:]
	}
	if _, err := s.tls.Write(out); err != nil {
		return err
	}
	// The connection joins the writes into one system call, so a task is never copied here.
	for _, part := range reply.Parts {
		if _, err := s.tls.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// readPrefix replaces buffers.body with the first size bytes of the request body.
func (buffers *requestBuffers) readPrefix(size int) *protocol.Refusal {
	buffers.body = slices.Grow(buffers.body[:0], size)[:size]
	return buffers.readBody(buffers.body)
}

// readBody fills body with the next bytes of the request body.
func (buffers *requestBuffers) readBody(body []byte) *protocol.Refusal {
	if _, err := io.ReadFull(buffers.reader, body); err != nil {
		buffers.unreadSize = -1
		return refuseInterruptedRequest()
	}
	buffers.unreadSize -= len(body)
	return nil
}
