package generator

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// dialServer connects to an IPv4 loopback address from a random address in
// 127.0.0.0/8. One source address has about 28,000 ports for each server, which
// open connections and those in TIME_WAIT would exhaust within seconds.
func dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: netconn.ConfigureClientSocket}
	if target, err := netip.ParseAddrPort(address); err == nil && target.Addr().Is4() && target.Addr().IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(rand.Uint32()), byte(rand.Uint32()))}
		dialer.Control = deferPortSelection
	}
	return dialer.DialContext(ctx, network, address)
}

// deferPortSelection makes connect choose the source port instead of bind, so
// that one port can serve connections to several servers.
func deferPortSelection(network, address string, connection syscall.RawConn) error {
	var optionError error
	err := connection.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionError, netconn.ConfigureClientSocket(network, address, connection))
}
