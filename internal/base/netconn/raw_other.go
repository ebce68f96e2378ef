//go:build !linux

package netconn

import "net"

// UseRawCalls returns conn. Only Linux has a stable system call interface.
func UseRawCalls(conn net.Conn) net.Conn { return conn }

// EnableBulkWrites does nothing, and returns false.
func EnableBulkWrites(net.Conn, func() error) bool { return false }
