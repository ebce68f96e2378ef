package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxResponseHeaderSize leaves room for the longest server list.
const maxResponseHeaderSize = 8 << 10

var responseReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxResponseHeaderSize) }}

// responseStream is a connection on which a response has begun. The end of its attempt closes it.
type responseStream struct {
	*bufio.Reader
	conn        *connection
	pool        *ConnectionPool
	stopClosing func() bool
}

// writeFunc writes a request to a connection. It returns only an error that precedes the write:
// a write error shows again in the read, unless the server answered before it closed.
type writeFunc func(*connection) error

// sendRequest uses a connection from pool, or a new one. A server may close a connection at any time
// between requests, and may have lost a ticket, so replacing either is not a failed attempt.
func (t *Transport) sendRequest(attempt *AttemptContext, pool *ConnectionPool, write writeFunc) (*responseStream, error) {
	if conn := pool.takeConnection(attempt.Server); conn != nil {
		wasOpen := !conn.isClosedByPeer()
		if stream, err := awaitResponse(attempt, conn, pool, write); err == nil || attempt.Err() != nil || errors.As(err, new(finalError)) {
			return stream, err
		}
		attempt.wasResent = attempt.wasResent || wasOpen
	}
	conn, err := t.dialSocket(attempt)
	if err != nil {
		return nil, err
	}
	if chain, ticket := attempt.Link.Chains.takeTicket(attempt.Server.Name, conn.version); ticket != nil {
		conn.Conn, conn.chain = tlspsk.NewClient(&conn.socket, protocol.AggregatorServerName, ticket), chain
		stream, err := awaitResponse(attempt, conn, pool, write)
		if err == nil {
			// The wait includes the request's transfer, so it only bounds the round trip.
			attempt.Link.SetRoundTrip(max(conn.dialDuration, min(attempt.Link.GetRoundTrip(), time.Since(conn.dialEndTime))))
			return stream, nil
		}
		attempt.Link.Chains.hasFailed.Store(true)
		// An immediate handshake would add to the overload of a server that has shed the connection.
		if attempt.wasShed = !conn.progress.hasInput && conn.isShed(attempt); attempt.wasShed || attempt.Err() != nil {
			return nil, err
		}
		attempt.wasResent = true
		if conn, err = t.dialSocket(attempt); err != nil {
			return nil, err
		}
	}
	if err := t.runHandshake(conn, attempt); err != nil {
		return nil, err
	}
	attempt.Link.Chains.hasFailed.Store(false)
	return awaitResponse(attempt, conn, pool, write)
}

func awaitResponse(attempt *AttemptContext, conn *connection, pool *ConnectionPool, write writeFunc) (*responseStream, error) {
	attempt.setConnected(true)
	conn.progress.attempt = attempt
	stream := &responseStream{responseReaders.Get().(*bufio.Reader), conn, pool, context.AfterFunc(attempt, conn.closeSocket)}
	stream.Reset(conn)
	if err := write(conn); err != nil {
		stream.releaseConnection(false)
		return nil, err
	}
	if _, err := stream.Peek(1); err != nil {
		stream.releaseConnection(false)
		return nil, fmt.Errorf("read response: %w", err)
	}
	attempt.recordResponse()
	return stream, nil
}

// releaseConnection returns the connection to its pool if it can carry another request, and closes it otherwise.
func (s *responseStream) releaseConnection(keepAlive bool) {
	if s.stopClosing() && keepAlive && s.Buffered() == 0 && s.conn.socket.Flush() == nil {
		s.pool.returnConnection(s.conn)
	} else {
		s.conn.closeSocket()
	}
	s.Reset(nil)
	responseReaders.Put(s.Reader)
}
