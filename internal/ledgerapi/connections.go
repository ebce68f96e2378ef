package ledgerapi

import (
	"container/list"
	"net"
	"net/http"
	"sync"

	"github.com/vuong-health-commons/fedfence/internal/netconn"
)

// maxAnonymousConnections bounds their memory at about 400 MB.
const maxAnonymousConnections = 10_000

// getConnectionLimit leaves half of the file descriptors to storage and to peers.
func getConnectionLimit() int {
	fileLimit, err := netconn.GetOpenFileLimit()
	if err != nil {
		return maxAnonymousConnections
	}
	return min(fileLimit/2, maxAnonymousConnections)
}

// connectionLimiter bounds the connections that have shown no certificate. At
// the limit it closes the one that has made no progress for longest, so stalled
// clients can neither exhaust file descriptors nor lock out a new patient.
type connectionLimiter struct {
	limit int
	mutex sync.Mutex
	// order holds sockets, least recently used first.
	order    list.List
	elements map[net.Conn]*list.Element
}

func newConnectionLimiter(limit int) *connectionLimiter {
	return &connectionLimiter{limit: limit, elements: make(map[net.Conn]*list.Element)}
}

// observeState is an http.Server.ConnState hook for TLS connections.
func (l *connectionLimiter) observeState(conn net.Conn, state http.ConnState) {
	socket := conn.(interface{ NetConn() net.Conn }).NetConn()
	switch state {
	case http.StateActive:
		l.touchSocket(socket)
	case http.StateClosed, http.StateHijacked:
		l.removeSocket(socket)
	}
}

// addSocket takes the connection below TLS, whose Close writes no alert and so cannot block.
func (l *connectionLimiter) addSocket(socket net.Conn) {
	var evicted net.Conn
	l.mutex.Lock()
	l.elements[socket] = l.order.PushBack(socket)
	if l.order.Len() > l.limit {
		evicted = l.order.Remove(l.order.Front()).(net.Conn)
		delete(l.elements, evicted)
	}
	l.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close()
	}
}

func (l *connectionLimiter) touchSocket(socket net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element, tracked := l.elements[socket]; tracked {
		l.order.MoveToBack(element)
	}
}

func (l *connectionLimiter) removeSocket(socket net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element, tracked := l.elements[socket]; tracked {
		l.order.Remove(element)
		delete(l.elements, socket)
	}
}
