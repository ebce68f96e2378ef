package client

import (
	"bufio"
	"context"
	"fmt"
	"sync"
)

// maxResponseHeaderSize leaves room for the longest server list.
const maxResponseHeaderSize = 8 << 10

var responseReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxResponseHeaderSize) }}

// responseStream is a connection on which a response has begun. The end of its attempt closes it.
type responseStream struct {
	*bufio.Reader
	conn        *connection
	pool        *connectionPool
	stopClosing func() bool
}

// sendRequest uses a connection from pool, or a new one. A server may close a
// connection at any time between requests, so replacing one is not a failed attempt.
func (c *Client) sendRequest(attempt *attemptContext, pool *connectionPool, request []byte) (*responseStream, error) {
	if conn := pool.takeConnection(attempt.server); conn != nil {
		wasOpen := !conn.isClosedByPeer()
		if stream, err := awaitResponse(attempt, conn, pool, request); err == nil || attempt.Err() != nil {
			return stream, err
		}
		attempt.wasResent = attempt.wasResent || wasOpen
	}
	conn, err := c.dialTLS(attempt)
	if err != nil {
		return nil, err
	}
	return awaitResponse(attempt, conn, pool, request)
}

func awaitResponse(attempt *attemptContext, conn *connection, pool *connectionPool, request []byte) (*responseStream, error) {
	attempt.setConnected(true)
	conn.progress.attempt = attempt
	stream := &responseStream{responseReaders.Get().(*bufio.Reader), conn, pool, context.AfterFunc(attempt, conn.closeSocket)}
	stream.Reset(conn)
	// A write error shows again in the read, unless the server answered before it closed.
	_, _ = conn.Write(request)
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
