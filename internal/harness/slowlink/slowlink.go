// Package slowlink emulates a lossless network link with a round trip time and
// a bit rate, in user space, for tests and benchmarks.
package slowlink

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// SendBufferBytes is how far a Write may run ahead of the link, as with a socket's send buffer.
	SendBufferBytes = 64 << 10
	minSegmentBytes = 1460
	// segmentDuration merges the packets of a fast link, which bounds the rate of timers.
	segmentDuration = 5 * time.Millisecond
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Link is one host's access link. Its connections share the bit rate, which
// applies to each direction separately. It is safe for concurrent use.
type Link struct {
	roundTrip        time.Duration
	bytesPerSecond   float64
	uplink, downlink transmitter
}

// New returns an idle link. kilobitsPerSecond must be positive.
func New(roundTrip time.Duration, kilobitsPerSecond float64) *Link {
	return &Link{roundTrip: roundTrip, bytesPerSecond: kilobitsPerSecond * 1000 / 8}
}

// WrapDialer returns a function that waits one round trip for the TCP handshake,
// and then calls dial and WrapConn. A nil dial means a net.Dialer.
func (l *Link) WrapDialer(dial DialFunc) DialFunc {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := timeutil.Sleep(ctx, l.roundTrip); err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return l.WrapConn(socket), nil
	}
}

// WrapConn returns a connection that reaches socket through the link, and owns
// socket. It supports deadlines. Bytes written before Close are still delivered.
func (l *Link) WrapConn(socket net.Conn) net.Conn {
	local, remote := net.Pipe()
	l.connectEndpoints(remote, socket)
	return &pipeConn{Conn: local, socket: socket}
}

// ServeProxy relays each connection of listener through the link to address,
// for clients in other processes. It returns when listener is closed.
func (l *Link) ServeProxy(listener net.Listener, address string) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		time.AfterFunc(l.roundTrip, func() {
			server, err := new(net.Dialer).DialContext(context.Background(), "tcp", address)
			if err != nil {
				_ = client.Close()
				return
			}
			l.connectEndpoints(client, server)
		})
	}
}

type pipeConn struct {
	net.Conn
	socket net.Conn
}

func (c *pipeConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *pipeConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// segment is data in flight. The last segment of a stream is empty.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// transmitter serializes the segments of one direction.
type transmitter struct {
	mutex    sync.Mutex
	idleTime time.Time
}

// reserveInterval returns the start of the earliest unreserved interval of the given duration.
func (t *transmitter) reserveInterval(duration time.Duration) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := time.Now()
	if t.idleTime.After(start) {
		start = t.idleTime
	}
	t.idleTime = start.Add(duration)
	return start
}

func (l *Link) connectEndpoints(client, server net.Conn) {
	go l.transmitStream(&l.uplink, server, client)
	go l.transmitStream(&l.downlink, client, server)
}

// transmitStream copies source to destination until source ends, and then closes destination.
func (l *Link) transmitStream(direction *transmitter, destination, source net.Conn) {
	inFlight := make(chan segment, 32+l.roundTrip/segmentDuration)
	defer close(inFlight)
	go deliverSegments(destination, inFlight)
	transmitSegment := func(data []byte) {
		duration := time.Duration(float64(len(data)) / l.bytesPerSecond * float64(time.Second))
		start := direction.reserveInterval(duration)
		inFlight <- segment{data, start.Add(duration + l.roundTrip/2)}
		time.Sleep(time.Until(start))
	}
	segmentBytes := max(minSegmentBytes, int(l.bytesPerSecond*segmentDuration.Seconds()))
	for bufferBytes := minSegmentBytes; ; {
		buffer := make([]byte, bufferBytes)
		count, err := source.Read(buffer)
		for data := range slices.Chunk(buffer[:count], segmentBytes) {
			transmitSegment(data)
		}
		if err != nil {
			transmitSegment(nil)
			return
		}
		// An idle connection holds only a small buffer.
		if bufferBytes = minSegmentBytes; count == len(buffer) {
			bufferBytes = SendBufferBytes
		}
	}
}

func deliverSegments(destination net.Conn, inFlight <-chan segment) {
	for segment := range inFlight {
		time.Sleep(time.Until(segment.arrivalTime))
		if len(segment.data) > 0 {
			// After a write error, the opposite stream ends and closes the source.
			_, _ = destination.Write(segment.data)
		}
	}
	_ = destination.Close()
}
