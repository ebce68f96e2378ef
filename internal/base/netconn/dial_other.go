//go:build !linux

package netconn

import "syscall"

// ConfigureClientSocket does nothing.
func ConfigureClientSocket(_, _ string, _ syscall.RawConn) error { return nil }
