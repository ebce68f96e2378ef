//go:build !linux

package poller

// HasUnsentOutput is always false, because only Linux reports a socket's output queue.
func (*socket) HasUnsentOutput() bool { return false }

// ResetIfOutputIsUnsent does nothing, for the same reason.
func (*socket) ResetIfOutputIsUnsent() {}
