//go:build !linux

package netconn

// ReadTCPState returns the zero state.
func ReadTCPState(int) TCPState { return TCPState{} }

func configureListener(int) error { return nil }

// LimitUnsentBytes does nothing.
func LimitUnsentBytes(_, _ int) error { return nil }

// LimitRetransmissions does nothing.
func LimitRetransmissions(int, bool) {}
