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
	// AcceptQueueLength is the longest that the listen queue was.
	AcceptQueueLength int
	// AcceptedCount is the number of new connections.
	AcceptedCount int
	// OpenCount is the number of connections at the end. HandshakeCount of them have sent no request yet.
	OpenCount, HandshakeCount int
	// SentBytes and ReceivedBytes count TCP payload. Sent bytes may still be in the kernel's buffers.
	SentBytes, ReceivedBytes int64

	// SampleCount is the number of connections whose TCP_INFO gave the remaining fields. They are 0 without one.
	// Connections are sampled at their first request.
	SampleCount int
	// RoundTrip is the median of the smoothed round trip times. MinRoundTrip is their
	// minimum, which rises only with a queue that all clients share.
	RoundTrip, MinRoundTrip time.Duration
	// QueueingDelay is the median of each connection's round trip time above its own minimum. It misses
	// a queue that is older than the connections, which only a rise of RoundTrip shows.
	QueueingDelay time.Duration
	// SegmentCount data segments were sent, and RetransmissionCount of them were retransmissions.
	SegmentCount, RetransmissionCount int
}
