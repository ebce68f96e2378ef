package poller

import "time"

// Load describes one interval of a listener's work. Only Linux measures it.
type Load struct {
	Interval time.Duration
	// CPUTime is the user and system time of the whole process, which may use CoreCount cores.
	CPUTime   time.Duration
	CoreCount int
	// InputDelay is the longest period in which input waited for a core without interruption.
	// Unlike CPUTime, it also shows a shortage that other processes cause.
	InputDelay time.Duration
	// StartDelay is the mean time from a connection's first bytes to the start of its session, or the
	// age of the oldest pending connection if that is longer. Only an Interactive port measures it.
	StartDelay time.Duration
	// AcceptQueueLength is the longest that the listen queue was.
	AcceptQueueLength int
	// AcceptedCount is the number of new connections.
	AcceptedCount int
	// OpenCount is the number of connections at the end. HandshakeCount of them have sent no request yet.
	OpenCount, HandshakeCount int
	// SentBytes and ReceivedBytes count TCP payload. Sent bytes may still be in the kernel's buffers.
	SentBytes, ReceivedBytes int64

	// SampleCount new connections each gave the shortest round trip of their handshake.
	// LossCount of them had a retransmission.
	SampleCount, LossCount int
	// RoundTrip and MinRoundTrip are the median and the minimum of those, or 0 without a sample.
	RoundTrip, MinRoundTrip time.Duration
}
