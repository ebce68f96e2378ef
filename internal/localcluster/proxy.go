package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
)

// A stream holds minQueuedSegments, and one more for each roundTripPerSegment
// of its site link, so that small writes in flight do not block the sender.
const (
	minQueuedSegments, maxQueuedSegments = 256, 4096
	roundTripPerSegment                  = 200 * time.Microsecond
)

// startProxy returns the address of a new loopback listener that forwards the
// connections of outbound.sender to target, the address of outbound.receiver.
func (n *network) startProxy(outbound direction, target string) (string, error) {
	address, err := n.reserveAddress()
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", fmt.Errorf("start proxy from %s to %s: %w", outbound.sender, outbound.receiver, err)
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			switch {
			case err == nil:
				n.goroutines.Go(func() { n.forwardConnection(connection, outbound, target) })
			case errors.Is(err, net.ErrClosed):
				return
			default: // Out of file descriptors, for example.
				time.Sleep(pollInterval)
			}
		}
	})
	return listener.Addr().String(), nil
}

// forwardConnection ends when the end of either stream has been delivered. Nodes
// do not half-close, and a node that only writes must notice that its peer is gone.
func (n *network) forwardConnection(client net.Conn, outbound direction, target string) {
	ctx, closeConnection := context.WithCancel(n.ctx)
	defer closeConnection()
	defer client.Close()
	inbound := direction{sender: outbound.receiver, receiver: outbound.sender}

	// The TCP handshake takes one round trip, before which the client could send nothing.
	if timeutil.Sleep(ctx, n.getSiteLink(outbound).roundTrip) != nil {
		return
	}
	// A client that times out while its direction is blocked never reaches the target.
	requests, clientCtx := n.readSegments(ctx, client, outbound)
	if !n.waitUntilOpen(clientCtx, outbound) {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		n.waitUntilOpen(clientCtx, inbound) // The refusal is a message too.
		return
	}
	defer server.Close()
	replies, _ := n.readSegments(ctx, server, inbound)
	n.goroutines.Go(func() { n.deliverSegments(ctx, requests, outbound, server, closeConnection) })
	n.goroutines.Go(func() { n.deliverSegments(ctx, replies, inbound, client, closeConnection) })
	<-ctx.Done()
}

// readSegments reads source in the background. The returned context ends with the stream.
func (n *network) readSegments(ctx context.Context, source net.Conn, path direction) (slowlink.Stream, context.Context) {
	link := n.getSiteLink(path)
	stream := link.NewStream(min(minQueuedSegments+int(link.roundTrip/roundTripPerSegment), maxQueuedSegments))
	streamCtx, endStream := context.WithCancel(ctx)
	n.goroutines.Go(func() {
		defer endStream()
		stream.TransmitSegments(ctx, source, func() time.Duration { return link.roundTrip/2 + n.getDelay(path) })
	})
	return stream, streamCtx
}

// deliverSegments writes the segments of stream while path is open, and then calls closeConnection.
func (n *network) deliverSegments(ctx context.Context, stream slowlink.Stream, path direction, destination net.Conn, closeConnection func()) {
	defer closeConnection()
	stream.DeliverSegments(ctx, destination, func() bool { return n.waitUntilOpen(ctx, path) })
}
