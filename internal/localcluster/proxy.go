package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// Each direction of a connection buffers at most maxQueuedSegments * maxSegmentBytes.
const (
	maxSegmentBytes   = 64 << 10
	maxQueuedSegments = 256
)

// segment is the result of one read. Empty data stands for the end of the stream.
type segment struct {
	data         []byte
	deliveryTime time.Time
}

// startProxy returns the address of a new loopback listener that forwards the
// connections of outbound.sender to target, the address of outbound.receiver.
func (n *network) startProxy(outbound direction, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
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
func (n *network) readSegments(ctx context.Context, source net.Conn, path direction) (<-chan segment, context.Context) {
	segments := make(chan segment, maxQueuedSegments)
	streamCtx, endStream := context.WithCancel(ctx)
	n.goroutines.Go(func() {
		defer endStream()
		buffer := make([]byte, maxSegmentBytes)
		for {
			length, _ := source.Read(buffer) // A TCP read returns either data or an error.
			select {
			case segments <- segment{bytes.Clone(buffer[:length]), time.Now().Add(n.getDelay(path))}:
			case <-ctx.Done():
				return
			}
			if length == 0 {
				return
			}
		}
	})
	return segments, streamCtx
}

// deliverSegments writes segments in order, each after its delay and while path is
// open. After a failed write, the opposite direction delivers the end of the stream.
func (n *network) deliverSegments(ctx context.Context, segments <-chan segment, path direction, destination net.Conn, closeConnection func()) {
	for {
		var next segment
		select {
		case next = <-segments:
		case <-ctx.Done():
			return
		}
		if delay := time.Until(next.deliveryTime); delay > 0 && timeutil.Sleep(ctx, delay) != nil {
			return
		}
		if !n.waitUntilOpen(ctx, path) || len(next.data) == 0 {
			closeConnection()
			return
		}
		_, _ = destination.Write(next.data)
	}
}
