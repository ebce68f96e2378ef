package netconn

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// ConfigureClientSocket is a net.Dialer's Control function for requests and responses that
// delimit themselves. Acknowledgements travel with the next message, and Close sends one
// reset instead of three segments. A server's link and kernel pay for each packet.
func ConfigureClientSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// A kernel without these options only sends more packets.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}
