package httpserver

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

const (
	// pendingDivisor reserves a fifth of the connections for pending ones.
	pendingDivisor = 5
	// dropInterval limits the closing of pending connections to a twentieth of each
	// core. Beyond that rate the kernel drops connection requests, at no cost to this process.
	dropInterval = time.Millisecond
	// timeoutChecksPerStall sets the precision of timeouts to a fraction of Config.StallTimeout.
	timeoutChecksPerStall = 8
)

// connectionTable holds the open connections of a server.
type connectionTable struct {
	Config
	slots           *admission.Semaphore
	maxPendingCount int
	// callCount is the number of calls in progress on connections that have a slot.
	callCount atomic.Int64
	// exhausted has capacity 1. It reports that a connection waits for a slot, or for the end of other calls.
	exhausted chan struct{}

	mutex       sync.Mutex
	connections map[*connection]struct{}
	// pending holds connections, oldest first.
	pending list.List
}

func newConnectionTable(config Config) *connectionTable {
	maxPendingCount := max(1, config.MaxConnectionCount/pendingDivisor)
	return &connectionTable{
		Config: config, slots: admission.NewSemaphore(config.MaxConnectionCount - maxPendingCount), maxPendingCount: maxPendingCount,
		exhausted: make(chan struct{}, 1), connections: make(map[*connection]struct{}),
	}
}

// addConnection returns the pending connection that c displaces, or nil.
func (t *connectionTable) addConnection(c *connection) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections[c], c.pendingElement = struct{}{}, t.pending.PushBack(c)
	if t.pending.Len() <= t.maxPendingCount {
		return nil
	}
	return t.pending.Front().Value.(*connection)
}

func (t *connectionTable) reportExhaustion() {
	select {
	case t.exhausted <- struct{}{}:
	default:
	}
}

func (t *connectionTable) hasTooManyCalls() bool {
	return t.callCount.Load() >= int64(t.MaxConnectionCount)
}

func (t *connectionTable) runSweeps(ctx context.Context) {
	for ticks := time.Tick(t.StallTimeout / timeoutChecksPerStall); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			for _, c := range t.listStalled(t.StallTimeout) {
				c.closeIfStalled(t.StallTimeout)
			}
		case <-t.exhausted:
			t.evictConnections()
			time.Sleep(admission.EvictionInterval)
			if t.slots.GetWaiterCount() > 0 {
				t.reportExhaustion()
			}
		}
	}
}

// evictConnections closes stalled connections until nothing waits for what they hold.
func (t *connectionTable) evictConnections() {
	for _, c := range t.listStalled(netconn.EvictionTimeout) {
		if c.holdsSlot() && (t.slots.GetWaiterCount() > 0 || t.hasTooManyCalls() && c.callCount.Load() > 0) {
			c.closeIfStalled(netconn.EvictionTimeout)
		}
	}
}

type stalledConnection struct {
	*connection
	stallDuration time.Duration
}

// listStalled returns the connections that may have stalled for timeout, the longest stall first.
func (t *connectionTable) listStalled(timeout time.Duration) (stalled []stalledConnection) {
	t.mutex.Lock()
	for c := range t.connections {
		if stallDuration := c.progress.GetStallDuration(); stallDuration > timeout && c.processingCount.Load() == 0 {
			stalled = append(stalled, stalledConnection{c, stallDuration})
		}
	}
	t.mutex.Unlock()
	slices.SortFunc(stalled, func(a, b stalledConnection) int { return cmp.Compare(b.stallDuration, a.stallDuration) })
	return stalled
}

// trackingListener adds each accepted connection to the table.
type trackingListener struct {
	*net.TCPListener
	table     *connectionTable
	dropCount int
}

func (l *trackingListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c := newConnection(l.table, socket)
	if displaced := l.table.addConnection(c); displaced != nil {
		_ = displaced.Close()
		if l.dropCount++; l.dropCount%runtime.GOMAXPROCS(0) == 0 {
			time.Sleep(dropInterval)
		}
	}
	if l.table.TLS == nil {
		return c, nil
	}
	return tls.Server(c, l.table.TLS), nil
}
