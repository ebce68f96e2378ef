package ledgerapi

import (
	"container/list"
	"crypto/tls"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/netconn"
)

// maxHandshakeDelay is the wait after which every client of this project has given up.
const maxHandshakeDelay = 2 * time.Second

var errHandshakeTimeout = errors.New("no core became free for the TLS handshake")

// handshakeGate bounds the TLS handshakes that compute at once. Without it a
// burst of connections queues ahead of Raft and of the writes in progress, their
// clients time out, and the retries sustain the overload.
//
// The newest handshake goes first, because its client is the likeliest to be waiting still.
type handshakeGate struct {
	hasOneCore    bool
	mutex         sync.Mutex
	freeSlotCount int
	// waiters holds channels of capacity 1, oldest first.
	waiters list.List
}

func newHandshakeGate(coreCount int) *handshakeGate {
	return &handshakeGate{hasOneCore: coreCount == 1, freeSlotCount: max(1, coreCount/2)}
}

// acquireSlot reports whether it got a slot within timeout.
func (g *handshakeGate) acquireSlot(timeout time.Duration) bool {
	g.mutex.Lock()
	if g.freeSlotCount > 0 {
		g.freeSlotCount--
		g.mutex.Unlock()
		return true
	}
	granted := make(chan struct{}, 1)
	waiter := g.waiters.PushBack(granted)
	g.mutex.Unlock()
	select {
	case <-granted:
		return true
	case <-time.After(timeout):
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.waiters.Remove(waiter)
	return len(granted) > 0
}

func (g *handshakeGate) releaseSlot() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if newest := g.waiters.Back(); newest != nil {
		g.waiters.Remove(newest).(chan struct{}) <- struct{}{}
	} else {
		g.freeSlotCount++
	}
}

// gatedSocket holds a slot from the end of the ClientHello until its next read.
// Its writes are buffered meanwhile, so a stalled client cannot keep the slot.
type gatedSocket struct {
	netconn.Coalescing
	// gate is nil unless the socket holds a slot.
	gate *handshakeGate
}

// admitClientHello is a tls.Config.GetConfigForClient hook for connections on a gatedSocket.
func (g *handshakeGate) admitClientHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !g.acquireSlot(maxHandshakeDelay) {
		return nil, errHandshakeTimeout
	}
	hello.Conn.(*gatedSocket).gate = g
	if g.hasOneCore {
		// Later handshakes would otherwise wait in the scheduler, oldest first, and never here.
		runtime.Gosched()
	}
	return nil, nil
}

func (s *gatedSocket) releaseSlot() {
	if s.gate != nil {
		s.gate.releaseSlot()
		s.gate = nil
	}
}

func (s *gatedSocket) Read(buffer []byte) (int, error) {
	s.releaseSlot()
	return s.Coalescing.Read(buffer)
}
