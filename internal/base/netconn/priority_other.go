//go:build !linux

package netconn

import "syscall"

// MarkPriority does nothing.
func MarkPriority(_, _ string, _ syscall.RawConn) error { return nil }
