package poller

import (
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// fileConn owns its descriptor. net.FileConn would duplicate it, and so halve the limit on connections.
type fileConn struct {
	*os.File
	remoteAddress net.TCPAddr
}

func (*fileConn) LocalAddr() net.Addr { return &net.TCPAddr{} }

func (c *fileConn) RemoteAddr() net.Addr { return &c.remoteAddress }

// moveToRuntime gives the descriptor to the Go runtime's poller.
func (s *socket) moveToRuntime() (net.Conn, error) {
	peer, err := unix.Getpeername(s.descriptor)
	if err != nil {
		return nil, os.NewSyscallError("getpeername", err)
	}
	if s.events != 0 {
		if err := unix.EpollCtl(s.loop.epoll, unix.EPOLL_CTL_DEL, s.descriptor, nil); err != nil {
			return nil, os.NewSyscallError("epoll_ctl", err)
		}
	}
	// The limit would also end a transfer whose client pauses.
	netconn.LimitRetransmissions(s.descriptor, false)
	conn := &fileConn{File: os.NewFile(uintptr(s.descriptor), "socket")}
	switch peer := peer.(type) {
	case *unix.SockaddrInet4:
		conn.remoteAddress = net.TCPAddr{IP: peer.Addr[:], Port: peer.Port}
	case *unix.SockaddrInet6:
		conn.remoteAddress = net.TCPAddr{IP: peer.Addr[:], Port: peer.Port}
	}
	s.isMoved = true
	return netconn.UseRawCalls(conn), nil
}

// awaitEnd returns when closed is closed, after a timeout, or at the stop.
func (s *socket) awaitEnd(closed <-chan struct{}) error {
	for s.checkUsable() == nil {
		select {
		case <-closed:
			return net.ErrClosed
		case <-s.wake:
		}
	}
	return s.checkUsable()
}
