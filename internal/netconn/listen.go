package netconn

import (
	"context"
	"net"
)

// ListenTCP opens a TCP port for many short connections. The server must time out idle ones.
func ListenTCP(ctx context.Context, address string) (*net.TCPListener, error) {
	// Go's defaults, TCP keep-alive and Multipath TCP, add work to every accept.
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}
