//go:build !linux

package generator

import (
	"context"
	"net"
)

// dialServer uses the default source address: only Linux routes all of 127.0.0.0/8.
func dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	return dialer.DialContext(ctx, network, address)
}
