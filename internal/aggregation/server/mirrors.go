package server

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// maxUnsentMirrorBytes bounds a socket's send queue, so that a write shows the progress of the link.
const maxUnsentMirrorBytes = 32 << 10

// mirrorStreams holds the connections to and from mirrors.
type mirrorStreams struct {
	// usesOwnRecords is Options.HasPSKResumption, so that one setting turns package tlspsk off.
	usesOwnRecords bool
	// serving is locked for reading while an incoming stream may use the retention store.
	serving sync.RWMutex

	mutex sync.Mutex
	// idle has a stack of outgoing streams for each peer name.
	idle map[string][]*mirror.Stream
}

// takeStream returns nil if the peer has no idle stream.
func (m *mirrorStreams) takeStream(name string) (stream *mirror.Stream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if streams := m.idle[name]; len(streams) > 0 {
		stream, m.idle[name] = streams[len(streams)-1], streams[:len(streams)-1]
	}
	return stream
}

func (m *mirrorStreams) returnStream(name string, stream *mirror.Stream) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.idle == nil {
		m.idle = make(map[string][]*mirror.Stream)
	}
	m.idle[name] = append(m.idle[name], stream)
}

func (m *mirrorStreams) closeIdleStreams(name string) {
	for stream := m.takeStream(name); stream != nil; stream = m.takeStream(name) {
		_ = stream.Close()
	}
}

// closeAllStreams must follow the end of the peer port and of all calls. It refuses incoming streams for good.
func (m *mirrorStreams) closeAllStreams() {
	m.serving.Lock()
	for name := range m.idle {
		m.closeIdleStreams(name)
	}
}

func (s *server) serveMirrorStream(connection *tls.Conn, peer pki.Identity) {
	if peer.Role != pki.RoleAggregator || !s.streams.serving.TryRLock() {
		return
	}
	defer s.streams.serving.RUnlock()
	socket := connection.NetConn()
	defer s.config.WatchRevocation(peer, func() { _ = socket.Close() })()
	_ = socket.SetDeadline(time.Now().Add(netconn.StallTimeout)) // TakeOver reports a closed socket, and ServeStream replaces the deadline.
	records, err := tlspsk.TakeOver(connection, socket, true, s.streams.usesOwnRecords)
	if err == nil {
		err = s.aggregator.GetReplicator().ServeStream(records, peer.Name)
	}
	s.config.Logger.Debug("mirror stream ended", "aggregator", peer.Name, "error", err)
}

func (*environment) WaitForSignal(signal <-chan struct{}, timeout time.Duration) bool {
	return timeutil.WaitForSignal(signal, timeout)
}

func (e *environment) RequestQuorumRead() {
	select {
	case e.quorumReadRequests <- struct{}{}:
	default:
	}
}

func (e *environment) SendBatch(peer view.Peer, batch mirror.Batch, call *node.LinkCall, silenceTimeout time.Duration) (reply *fedfencev1.MirrorReply, err error) {
	stream := e.streams.takeStream(peer.Name)
	isReused := stream != nil
	if !isReused {
		if stream, err = e.dialMirror(peer, silenceTimeout); err != nil {
			return nil, err
		}
	}
	if reply, err = stream.SendBatch(batch, call, silenceTimeout); err == nil {
		e.streams.returnStream(peer.Name, stream)
		return reply, nil
	}
	_ = stream.Close()
	// An idle stream that the peer's earlier process has closed is no evidence about the link.
	if e.streams.closeIdleStreams(peer.Name); isReused && !errors.Is(err, os.ErrDeadlineExceeded) {
		return e.SendBatch(peer, batch, call, silenceTimeout)
	}
	e.config.Logger.Debug("batch not mirrored", "aggregator", peer.Name, "error", err)
	return nil, err
}

func (s *server) dialMirror(peer view.Peer, timeout time.Duration) (*mirror.Stream, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	connection, err := s.config.DialPeerUntilDeadline(ctx, pki.RoleAggregator, peer.PeerAddress, mirror.Protocol)
	if err != nil {
		return nil, err
	}
	_ = netconn.LimitUnsentBytes(netconn.FindDescriptor(connection), maxUnsentMirrorBytes) // Without it a larger default applies.
	socket := &netconn.Coalescing{Conn: connection.NetConn()}
	_ = socket.SetDeadline(time.Now().Add(timeout)) // TakeOver reports a closed socket.
	records, err := tlspsk.TakeOver(connection, socket, false, s.streams.usesOwnRecords)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	stream := mirror.NewStream(records, socket.Flush)
	stream.EnableBulkWrites(socket)
	return stream, nil
}

func (s *server) runAdoption(ctx context.Context) {
	for timeutil.SleepUntilMultiple(ctx, mirror.StepInterval) == nil {
		s.aggregator.GetReplicator().RunAdoptionStep()
	}
}

func (s *server) runMirrorRepair(ctx context.Context) {
	for ctx.Err() == nil {
		if !s.aggregator.GetReplicator().RunRepairStep() {
			_ = timeutil.SleepUntilMultiple(ctx, mirror.StepInterval)
		}
	}
}
