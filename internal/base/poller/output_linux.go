package poller

import "golang.org/x/sys/unix"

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
	byteCount, err := unix.IoctlGetUint32(s.descriptor, unix.SIOCOUTQNSD)
	return err == nil && byteCount > 0
}
