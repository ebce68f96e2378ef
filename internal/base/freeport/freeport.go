// Package freeport reserves loopback TCP ports for servers that bind them later,
// possibly several times and from other processes.
//
// Ports come from below the ephemeral ranges of Linux, macOS and gVisor, so that
// no outgoing connection takes one while its server is down. A reservation is a UDP
// socket on the same port number: it excludes other users of this package on the
// machine, leaves the TCP port free, and ends with the process.
package freeport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"syscall"
)

const (
	// firstPort is above 10080, the highest port to which browsers refuse to connect.
	firstPort = 10_100
	portCount = 5_900
)

// Pool is a set of reservations. The zero value is empty. It is safe for concurrent use.
type Pool struct {
	mutex   sync.Mutex
	sockets []net.PacketConn
}

// ReserveAddress returns a loopback host:port that stays reserved until ReleaseAddresses.
func (p *Pool) ReserveAddress() (string, error) {
	var lastErr error
	start := rand.IntN(portCount)
	for offset := range portCount {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+(start+offset)%portCount)
		if lastErr = p.bindUDP(address); lastErr != nil {
			continue
		}
		if lastErr = checkTCP(address); lastErr == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d: %w", firstPort, firstPort+portCount-1, lastErr)
}

// ReserveFixedAddress keeps ReserveAddress from returning a given host:port. It fails if the address
// cannot be bound. Another pool may hold the reservation already: that is how an address is handed over.
func (p *Pool) ReserveFixedAddress(address string) error {
	if err := p.bindUDP(address); err != nil && !errors.Is(err, syscall.EADDRINUSE) {
		return err
	}
	return checkTCP(address)
}

func (p *Pool) bindUDP(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets = append(p.sockets, socket)
	return nil
}

func checkTCP(address string) error {
	// A child that is forked meanwhile would keep the listener open until its exec.
	// On other systems, net takes this lock itself, and it is not reentrant.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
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
