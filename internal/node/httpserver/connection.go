package httpserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// guaranteedCallCount concurrent calls are read from an HTTP/2 connection even while the server has too many.
	guaranteedCallCount = 4
	pausePollInterval   = 5 * time.Millisecond
)

// connection is an accepted socket, below TLS.
type connection struct {
	net.Conn
	table      *connectionTable
	socket     *net.TCPConn
	descriptor int
	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
	progress netconn.Progress
	// processingCount of the callCount calls in progress do not wait for the client.
	callCount, processingCount           atomic.Int64
	hasRequest, isNode, hasDelayedOutput atomic.Bool

	// table.mutex guards these fields.
	pendingElement *list.Element
	hasSlot        bool
}

type connectionKey struct{}

func newConnection(table *connectionTable, socket *net.TCPConn) *connection {
	c := &connection{Conn: netconn.UseRawCalls(socket), table: table, socket: socket, descriptor: netconn.GetDescriptor(socket)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.progress.Restart()
	return c
}

func getConnection(conn net.Conn) *connection {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	return conn.(*connection)
}

// admitHandshake returns when the server may answer the ClientHello, or an error if the client has left.
func (c *connection) admitHandshake(claimsToBeNode bool) error {
	class := admission.NodeHandshake
	if !claimsToBeNode {
		class = admission.Handshake
		if err := c.acquireSlot(); err != nil {
			return err
		}
	}
	if gate := c.table.CPUGate; gate != nil {
		if err := gate.AwaitTurn(c.lifetime, class); err != nil {
			return err
		}
	}
	if netconn.ReadTCPState(c.descriptor).IsClosed {
		return net.ErrClosed
	}
	if c.progress.Restart(); !claimsToBeNode {
		c.endPending()
	}
	return nil
}

func (c *connection) endPending() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.table.pending.Remove(c.pendingElement)
}

// acquireSlot does nothing if the connection has a slot.
func (c *connection) acquireSlot() error {
	t := c.table
	if c.holdsSlot() {
		return nil
	}
	if err := t.slots.Acquire(c.lifetime, admission.Handshake, t.reportExhaustion); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := c.lifetime.Err(); err != nil {
		t.slots.Release(1)
		return err
	}
	c.hasSlot = true
	c.progress.Restart()
	return nil
}

func (c *connection) holdsSlot() bool {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return c.hasSlot
}

// leaveLimits stops counting the connection. The caller holds table.mutex.
func (c *connection) leaveLimits() {
	c.table.pending.Remove(c.pendingElement)
	if c.hasSlot {
		c.hasSlot = false
		c.table.slots.Release(1)
	}
}

// beginRequest takes the connection as net/http sees it, after the handshake.
func (c *connection) beginRequest(conn net.Conn) {
	c.progress.Restart()
	if c.hasRequest.Swap(true) {
		return
	}
	if _, isNode := getNodeIdentity(conn); isNode {
		c.isNode.Store(true)
		netconn.PrioritizeNodeTraffic(c.descriptor)
		c.table.mutex.Lock()
		defer c.table.mutex.Unlock()
		c.leaveLimits()
	} else if c.acquireSlot() == nil {
		c.endPending()
	}
}

// Read applies backpressure to a client that multiplexes many calls, so none of them has to be refused.
func (c *connection) Read(buffer []byte) (int, error) {
	for c.callCount.Load() > guaranteedCallCount && c.table.hasTooManyCalls() && timeutil.Sleep(c.lifetime, pausePollInterval) == nil {
		c.table.reportExhaustion()
	}
	count, err := c.Conn.Read(buffer)
	c.progress.AddBytes(count)
	return count, err
}

func (c *connection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.progress.AddBytes(count)
	return count, err
}

func (c *connection) delayOutputUntilClose() {
	c.hasDelayedOutput.Store(true)
	if raw, err := c.socket.SyscallConn(); err == nil {
		// Control fails after an eviction, when the descriptor may be another connection's.
		_ = raw.Control(func(descriptor uintptr) { netconn.DelayOutputUntilClose(int(descriptor)) })
	}
}

// Close writes no TLS alert, and so cannot block.
func (c *connection) Close() error {
	c.cancel()
	if c.hasDelayedOutput.Load() {
		_ = c.socket.CloseWrite() // The client may be gone already.
	}
	err := c.Conn.Close()
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	delete(c.table.connections, c)
	c.leaveLimits()
	return err
}

func (c *connection) closeIfStalled(timeout time.Duration) {
	if c.processingCount.Load() == 0 && c.progress.IsStalled(c.descriptor, timeout) {
		_ = c.Close()
	}
}
