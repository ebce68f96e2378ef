package poller

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// HasUnsentOutput reports whether the kernel has not sent all output. Any goroutine may call it.
// Unacknowledged output would not show a slow link: a client that has read everything may reset before it acknowledges.
func (s *socket) HasUnsentOutput() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasUnsentOutputLocked()
}

// ResetIfOutputIsUnsent discards the connection with its output, if the kernel has not sent all of that. Any goroutine may call it.
func (s *socket) ResetIfOutputIsUnsent() {
	s.mu.Lock()
	isUnsent := s.hasUnsentOutputLocked()
	if isUnsent {
		s.ResetOnClose()
	}
	s.mu.Unlock()
	if isUnsent {
		s.EvictConnection()
	}
}

// hasUnsentOutputLocked never uses the descriptor of a closed socket, which may belong to another connection.
func (s *socket) hasUnsentOutputLocked() bool {
	if s.isClosed.Load() {
		return false
	}
	// The call is raw: see transferBytes.
	var byteCount uint32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.descriptor), unix.SIOCOUTQNSD, uintptr(unsafe.Pointer(&byteCount)))
	return errno == 0 && byteCount > 0
}
