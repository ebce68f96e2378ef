//go:build !linux

package poller

// HasUnacknowledgedOutput is always false, because only Linux reports a socket's output queue.
func (*socket) HasUnacknowledgedOutput() bool { return false }

// ResetIfOutputIsUnsent does nothing, for the same reason.
func (*socket) ResetIfOutputIsUnsent() {}
