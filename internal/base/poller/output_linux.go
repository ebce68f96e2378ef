package poller

import "golang.org/x/sys/unix"

// HasUnacknowledgedOutput reports whether the client has not acknowledged all output. Any goroutine may call it.
func (s *socket) HasUnacknowledgedOutput() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasOutputLocked(unix.SIOCOUTQ)
}

// ResetIfOutputIsUnsent discards the connection with its output, if the kernel has not sent all of that. Any goroutine may call it.
func (s *socket) ResetIfOutputIsUnsent() {
	s.mu.Lock()
	isUnsent := s.hasOutputLocked(unix.SIOCOUTQNSD)
	if isUnsent {
		s.ResetOnClose()
	}
	s.mu.Unlock()
	if isUnsent {
		s.EvictConnection()
	}
}

// hasOutputLocked never uses the descriptor of a closed socket, which may belong to another connection.
func (s *socket) hasOutputLocked(ioctlRequest uint) bool {
	if s.isClosed.Load() {
		return false
	}
	byteCount, err := unix.IoctlGetUint32(s.descriptor, ioctlRequest)
	return err == nil && byteCount > 0
}
