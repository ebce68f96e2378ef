// Package freeport reserves loopback TCP ports for servers that bind them later,
// possibly several times and from other processes.
//
// Default ports are below the ephemeral ranges of Linux, macOS and gVisor, so that
// no outgoing connection takes one while its server is down. A reservation is a UDP
// socket on the same port number: it excludes other users of this package on the
// machine, leaves the TCP port free, and ends with the process. Pools can share a
// reservation, which then lasts until the last of them releases it.
package freeport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrExhausted means that every port of a range is in use.
var ErrExhausted = errors.New("no free loopback port")

// Pool is a set of reservations. The zero value is empty. It is safe for concurrent use.
type Pool struct {
	// Range holds the ports that ReserveAddress returns. The zero value means DefaultRange.
	Range Range

	mutex   sync.Mutex
	sockets []net.PacketConn
}

// ReserveAddress returns a loopback host:port that stays reserved until ReleaseAddresses.
func (p *Pool) ReserveAddress() (string, error) {
	var lastErr error
	ports := cmp.Or(p.Range, DefaultRange)
	portCount := ports.Last - ports.First + 1
	start := rand.IntN(portCount)
	for offset := range portCount {
		address := fmt.Sprintf("127.0.0.1:%d", ports.First+(start+offset)%portCount)
		if lastErr = p.bindUDP(address, nil); lastErr != nil {
			continue
		}
		if lastErr = checkTCP(address); lastErr == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("%w from %d to %d: %w", ErrExhausted, ports.First, ports.Last, lastErr)
}

// ShareAddress keeps ReserveAddress from returning a given host:port, also after
// another pool that has reserved it is released. The address may have a listener.
func (p *Pool) ShareAddress(address string) error {
	err := p.bindUDP(address, func(_, _ string, socket syscall.RawConn) error { return allowSharing(socket) })
	// A UDP socket that cannot be shared belongs to another program, and also excludes ReserveAddress.
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil
	}
	return err
}

// ReserveFixedAddress is ShareAddress, but fails if a server could not listen at address.
func (p *Pool) ReserveFixedAddress(address string) error {
	if err := p.ShareAddress(address); err != nil {
		return err
	}
	return checkTCP(address)
}

// bindUDP fails if address is reserved, unless control allows sharing before the bind.
func (p *Pool) bindUDP(address string, control func(network, address string, socket syscall.RawConn) error) error {
	socket, err := (&net.ListenConfig{Control: control}).ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets = append(p.sockets, socket)
	raw, err := socket.(*net.UDPConn).SyscallConn()
	if err != nil {
		return err
	}
	return allowSharing(raw)
}

func allowSharing(socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(controlErr, err)
}

// checkTCP binds address as a server would. It does not use net.Listen, which on some systems takes
// syscall.ForkLock itself. Without that lock, a concurrently forked child holds the socket until its exec.
func checkTCP(address string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return err
	}
	ip := resolved.AddrPort().Addr().Unmap()
	family, socketAddress := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: resolved.Port, Addr: ip.As16()})
	if ip.Is4() {
		family, socketAddress = unix.AF_INET, &unix.SockaddrInet4{Port: resolved.Port, Addr: ip.As4()}
	}
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		os.NewSyscallError("bind", unix.Bind(descriptor, socketAddress)),
		unix.Close(descriptor))
}

// ReleaseAddresses ends all reservations of the pool.
func (p *Pool) ReleaseAddresses() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		_ = socket.Close()
	}
	p.sockets = nil
}
