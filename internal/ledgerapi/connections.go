package ledgerapi

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"

	"github.com/vuong-health-commons/fedfence/internal/pki"
)

// maxAnonymousConnections bounds their memory at about 400 MB.
const maxAnonymousConnections = 10_000

// getConnectionLimit leaves half of the file descriptors to storage and to peers.
func getConnectionLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return maxAnonymousConnections
	}
	return int(min(limit.Cur/2, maxAnonymousConnections))
}

// connectionLimiter bounds the connections that have shown no certificate. At
// the limit it closes the one that has made no progress for longest, so stalled
// clients can neither exhaust file descriptors nor lock out a new patient.
type connectionLimiter struct {
	limit int
	mutex sync.Mutex
	// order holds *tls.Conn values, least recently used first.
	order    list.List
	elements map[net.Conn]*list.Element
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{limit: limit, elements: make(map[net.Conn]*list.Element)}
}

// observeState is an http.Server.ConnState hook.
func (l *connectionLimiter) observeState(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if evicted := l.addConnection(conn); evicted != nil {
			// Closing the TLS layer would write an alert, which can block.
			_ = evicted.NetConn().Close()
		}
	case http.StateActive:
		if l.touchConnection(conn) {
			tlsState := conn.(*tls.Conn).ConnectionState()
			if _, authenticated := pki.IdentityFromState(&tlsState); authenticated {
				l.removeConnection(conn)
			}
		}
	case http.StateClosed, http.StateHijacked:
		l.removeConnection(conn)
	}
}

func (l *connectionLimiter) addConnection(conn net.Conn) (evicted *tls.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.elements[conn] = l.order.PushBack(conn)
	if l.order.Len() > l.limit {
		evicted = l.order.Remove(l.order.Front()).(*tls.Conn)
		delete(l.elements, evicted)
	}
	return evicted
}

// touchConnection reports whether the connection counts toward the limit.
func (l *connectionLimiter) touchConnection(conn net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, tracked := l.elements[conn]
	if tracked {
		l.order.MoveToBack(element)
	}
	return tracked
}

func (l *connectionLimiter) removeConnection(conn net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element, tracked := l.elements[conn]; tracked {
		l.order.Remove(element)
		delete(l.elements, conn)
	}
}
