// Package slowlink emulates a lossless network link with a round trip time and
// a bit rate, in user space, for tests and benchmarks.
package slowlink

import (
	"context"
	"net"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Link is one host's access link. Its connections share the bit rate, which
// applies to each direction separately. It is safe for concurrent use.
type Link struct {
	roundTrip        time.Duration
	uplink, downlink Transmitter
}

// New returns an idle link. A kilobitsPerSecond of 0 means an unlimited bit rate.
func New(roundTrip time.Duration, kilobitsPerSecond float64) *Link {
	return &Link{roundTrip, Transmitter{KilobitsPerSecond: kilobitsPerSecond}, Transmitter{KilobitsPerSecond: kilobitsPerSecond}}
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

func (l *Link) connectEndpoints(client, server net.Conn) {
	go l.transmitStream(&l.uplink, server, client)
	go l.transmitStream(&l.downlink, client, server)
}

// transmitStream copies source to destination until source ends, and then closes destination.
func (l *Link) transmitStream(direction *Transmitter, destination, source net.Conn) {
	stream := direction.NewStream(32 + int(l.roundTrip/segmentDuration))
	go stream.TransmitSegments(context.Background(), source, func() time.Duration { return l.roundTrip / 2 })
	stream.DeliverSegments(context.Background(), destination, nil)
	_ = destination.Close()
}
