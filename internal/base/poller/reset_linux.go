package poller

import "golang.org/x/sys/unix"

// ResetOnClose makes the close discard a short output, and end the connection with a single packet.
func (s *socket) ResetOnClose() {
	// After a failure the connection closes as usual.
	_ = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	_ = unix.SetsockoptLinger(s.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}
