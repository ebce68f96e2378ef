// Package transport moves envelopes and snapshots between replicas over
// connections that the caller has authenticated.
//
// The first byte of a connection names its kind. An envelope connection carries
// length-delimited envelopes one way, and a keepalive byte the other way, by which
// the sender detects a black hole. Each snapshot has its own connection, so that it
// never delays an envelope. Delivery is best effort: a full queue drops envelopes.
package transport

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

const (
	kindEnvelopes byte = 1
	kindSnapshot  byte = 2

	maxEnvelopeBytes = 64 << 20
	bufferBytes      = 64 << 10
	maxBatchCount    = 256

	redialInterval    = 50 * time.Millisecond
	keepaliveInterval = 400 * time.Millisecond
	keepaliveTimeout  = 1500 * time.Millisecond
	// idleTimeout ends an inbound connection whose sender has gone.
	idleTimeout = time.Minute
	// snapshotTimeout bounds each read and write of a snapshot, which may wait for a flush.
	snapshotTimeout = 30 * time.Second
)

// DialFunc opens an authenticated connection to the replica at address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Handler consumes what arrives from the replica named sender.
type Handler interface {
	// ReceiveEnvelopes must not retain the slice.
	ReceiveEnvelopes(sender string, envelopes []*peerv1.Envelope)
	ReceiveSnapshot(sender string, reader *bufio.Reader, replies io.Writer) error
}

// Transport is safe for concurrent use.
type Transport struct {
	dial         DialFunc
	scaleTimeout func(time.Duration) time.Duration
	logger       *slog.Logger

	lifetime   context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards senders and their fields, and orders new goroutines against Close.
	mutex   sync.Mutex
	senders map[string]*sender
}

// New returns a transport without connections. scaleTimeout lengthens the timeouts of outgoing connections
// on a congested link, where a new connection would lose the queued envelopes and be no faster.
func New(dial DialFunc, scaleTimeout func(time.Duration) time.Duration, logger *slog.Logger) *Transport {
	t := &Transport{dial: dial, scaleTimeout: scaleTimeout, logger: logger, senders: map[string]*sender{}}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	return t
}

// Close ends all connections, and waits until no Handler is running.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.stop()
	t.mutex.Unlock()
	t.goroutines.Wait()
}

// openConnection opens a connection of the given kind, which Close also ends. release closes it.
func (t *Transport) openConnection(address string, kind byte, onRetry func()) (conn net.Conn, release func(), err error) {
	if conn, err = t.dialOverlapping(address, onRetry); err != nil {
		return nil, nil, err
	}
	release = t.trackConnection(conn)
	if _, err := conn.Write([]byte{kind}); err != nil {
		release()
		return nil, nil, err
	}
	return conn, release, nil
}

func (t *Transport) trackConnection(conn net.Conn) (release func()) {
	untrack := context.AfterFunc(t.lifetime, func() { abortConnection(conn) })
	return func() {
		untrack()
		abortConnection(conn)
	}
}

// abortConnection closes conn without the TLS closing alert, which a black hole would block.
func abortConnection(conn net.Conn) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	_ = conn.Close()
}

// SendSnapshot sends the output of write, and returns nil once the recipient has handled it.
func (t *Transport) SendSnapshot(address string, write func(io.ReadWriter) error) error {
	conn, release, err := t.openConnection(address, kindSnapshot, func() {})
	if err != nil {
		return err
	}
	defer release()
	stream := &timedConnection{conn: conn, timeout: snapshotTimeout}
	if err := write(stream); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, make([]byte, 1)); err != nil {
		return fmt.Errorf("recipient did not confirm the snapshot: %w", err)
	}
	return nil
}

// ServeConnection handles an inbound connection from the replica named sender until it ends, and closes it.
func (t *Transport) ServeConnection(conn net.Conn, sender string, handler Handler) {
	defer t.trackConnection(conn)()
	t.mutex.Lock()
	if t.lifetime.Err() != nil {
		t.mutex.Unlock()
		return
	}
	t.goroutines.Add(1)
	t.mutex.Unlock()
	defer t.goroutines.Done()

	stream := &timedConnection{conn: conn, timeout: idleTimeout}
	reader := bufio.NewReaderSize(stream, bufferBytes)
	switch kind, err := reader.ReadByte(); {
	case err != nil:
	case kind == kindEnvelopes:
		stream.sendsKeepalives = true
		t.logger.Debug("replica connection ended", "peer", sender, "error", receiveEnvelopes(reader, sender, handler))
	case kind == kindSnapshot:
		stream.timeout = snapshotTimeout
		if err = handler.ReceiveSnapshot(sender, reader, stream); err == nil {
			_, err = stream.Write([]byte{0})
		}
		if err != nil {
			t.logger.Warn("receiving a snapshot failed", "peer", sender, "error", err)
		}
	default:
		t.logger.Warn("replica connection has an unknown kind", "peer", sender, "kind", kind)
	}
}

// receiveEnvelopes hands over the envelopes of one read together, so that they share a write.
func receiveEnvelopes(reader *bufio.Reader, sender string, handler Handler) error {
	var batch []*peerv1.Envelope
	for {
		envelope := new(peerv1.Envelope)
		if err := (protodelim.UnmarshalOptions{MaxSize: maxEnvelopeBytes}).UnmarshalFrom(reader, envelope); err != nil {
			return err
		}
		if batch = append(batch, envelope); !hasBufferedFrame(reader) || len(batch) == maxBatchCount {
			handler.ReceiveEnvelopes(sender, batch)
			clear(batch)
			batch = batch[:0]
		}
	}
}

func hasBufferedFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	_, size := protowire.ConsumeBytes(buffered)
	return size > 0
}

// timedConnection gives every read and write its own timeout.
type timedConnection struct {
	conn    net.Conn
	timeout time.Duration
	// If sendsKeepalives is set, reads are confirmed every keepaliveInterval.
	sendsKeepalives bool
	lastKeepalive   time.Time
}

func (c *timedConnection) Read(buffer []byte) (int, error) {
	now := time.Now()
	if c.sendsKeepalives && now.Sub(c.lastKeepalive) >= keepaliveInterval {
		c.lastKeepalive = now
		if _, err := c.Write([]byte{0}); err != nil {
			return 0, err
		}
	}
	if err := c.conn.SetReadDeadline(now.Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.conn.Read(buffer)
}

func (c *timedConnection) Write(data []byte) (int, error) {
	if err := c.conn.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.conn.Write(data)
}
