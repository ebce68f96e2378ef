package netconn

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
)

// ListenTCP opens a TCP port for many short connections whose clients send first. The server must time out idle ones.
func ListenTCP(ctx context.Context, address string) (*net.TCPListener, error) {
	// Go's defaults, TCP keep-alive and Multipath TCP, add work to every accept.
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	opened, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	listener := opened.(*net.TCPListener)
	if err := configureListener(GetDescriptor(listener)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure listener at %s: %w", address, err), listener.Close())
	}
	return listener, nil
}

// GetDescriptor returns the descriptor of an open socket, or -1.
func GetDescriptor(socket syscall.Conn) int {
	descriptor := -1
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(open uintptr) { descriptor = int(open) })
	}
	return descriptor
}

// FindDescriptor is GetDescriptor for a connection whose wrappers have a NetConn method. It returns -1 if there is no socket.
func FindDescriptor(conn net.Conn) int {
	switch conn := conn.(type) {
	case syscall.Conn:
		return GetDescriptor(conn)
	case interface{ NetConn() net.Conn }:
		return FindDescriptor(conn.NetConn())
	}
	return -1
}
