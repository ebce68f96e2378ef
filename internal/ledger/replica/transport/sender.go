package transport

import (
	"bufio"
	"errors"
	"net"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// maxQueueCount bounds a queue. Raft bounds the bytes of its own messages, and
// requests and responses refer to memory that their callers hold anyway.
const maxQueueCount = 16384

// sender owns the envelope connection to one address.
type sender struct {
	queue []*peerv1.Envelope
	// wakeup has capacity 1.
	wakeup chan struct{}
	// path is nil while there is no connection.
	path *pathMonitor
}

// SendEnvelope queues envelope, which must not be modified afterwards. It never blocks.
func (t *Transport) SendEnvelope(address string, envelope *peerv1.Envelope) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.senders[address]
	if s == nil {
		if t.lifetime.Err() != nil {
			return
		}
		s = &sender{wakeup: make(chan struct{}, 1)}
		t.senders[address] = s
		t.goroutines.Go(func() { t.runSender(address, s) })
	}
	if len(s.queue) < maxQueueCount {
		s.queue = append(s.queue, envelope)
	}
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// runSender serves one connection. When that fails the sender is dropped with
// its queue, whose envelopes are stale by then, and the next SendEnvelope starts another.
func (t *Transport) runSender(address string, s *sender) {
	startTime := time.Now()
	conn, release, err := t.openConnection(address, kindEnvelopes, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		s.queue = nil
	})
	if err == nil {
		t.setPathMonitor(s, &pathMonitor{descriptor: netconn.FindDescriptor(conn)})
		err = t.writeEnvelopes(conn, s, time.Since(startTime))
		t.setPathMonitor(s, nil)
		release()
	}
	t.logger.Debug("connection to a replica ended", "address", address, "error", err)
	_ = timeutil.Sleep(t.lifetime, redialInterval)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.senders, address)
}

// readKeepalives returns once conn has failed, or has been silent for the current timeout.
// The first keepalive needs a round trip, so dialDuration extends its timeout, by at most keepaliveTimeout.
func (t *Transport) readKeepalives(conn net.Conn, dialDuration time.Duration) error {
	buffer := make([]byte, 16)
	for receiveTime := time.Now().Add(min(max(dialDuration-keepaliveTimeout, 0), keepaliveTimeout)); ; {
		if err := conn.SetReadDeadline(time.Now().Add(keepaliveTimeout)); err != nil {
			return err
		}
		if _, err := conn.Read(buffer); err == nil {
			receiveTime = time.Now()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(receiveTime) >= t.scaleTimeout(keepaliveTimeout) {
			return err
		}
	}
}

func (t *Transport) writeEnvelopes(conn net.Conn, s *sender, dialDuration time.Duration) error {
	broken := make(chan error, 1)
	t.goroutines.Go(func() {
		err := t.readKeepalives(conn, dialDuration)
		abortConnection(conn)
		broken <- err
	})
	writer := bufio.NewWriterSize(conn, bufferBytes)
	var batch []*peerv1.Envelope
	for {
		select {
		case <-s.wakeup:
		case err := <-broken:
			return err
		}
		t.mutex.Lock()
		batch, s.queue = s.queue, batch[:0]
		t.mutex.Unlock()
		for _, envelope := range batch {
			if err := writeEnvelope(writer, envelope); err != nil {
				return err
			}
		}
		clear(batch)
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}

// writeEnvelope is protodelim.MarshalTo without its allocation, which would be half of a leader's garbage.
func writeEnvelope(writer *bufio.Writer, envelope *peerv1.Envelope) error {
	data, err := proto.MarshalOptions{}.MarshalAppend(protowire.AppendVarint(writer.AvailableBuffer(), uint64(proto.Size(envelope))), envelope)
	if err == nil {
		_, err = writer.Write(data)
	}
	return err
}
