package netconn

import "time"

// TCPState is the kernel's view of a connection. Only Linux reports it; elsewhere it is zero.
type TCPState struct {
	// IsClosed is set once the peer has closed or reset the connection.
	IsClosed bool
	// RoundTrip and its mean deviation are smoothed.
	RoundTrip, RoundTripDeviation, MinRoundTrip time.Duration
	// InputIdleTime is the time since the last data arrived.
	InputIdleTime time.Duration
	// HasOutput is set while written bytes are unacknowledged. OutputIdleTime is the time since they last advanced.
	HasOutput      bool
	OutputIdleTime time.Duration
	// The peer has reported DuplicateCount of the retransmitted segments as duplicates.
	RetransmissionCount, DuplicateCount int
}
