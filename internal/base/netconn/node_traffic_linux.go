package netconn

import "golang.org/x/sys/unix"

const (
	// minRetransmissionTimeoutUs exceeds a delayed acknowledgement. With the default of
	// 200 ms and its doubling, two lost segments take longer than an election timeout.
	minRetransmissionTimeoutUs = 50_000
	// maxRetransmissionTimeoutMs is the lowest value allowed. With the default of 2 minutes, a stall outlasts its cause.
	maxRetransmissionTimeoutMs = 1000
	// lowLatencyClass is the DSCP AF21, and interactivePriority is TC_PRIO_INTERACTIVE.
	lowLatencyClass     = 0x48
	interactivePriority = 6
)

// PrioritizeNodeTraffic makes a connection between nodes recover quickly from loss, and lets its
// packets pass those of devices in queues that have priorities. A kernel may lack any of these options.
func PrioritizeNodeTraffic(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, minRetransmissionTimeoutUs)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMs)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_TOS, lowLatencyClass)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, lowLatencyClass)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PRIORITY, interactivePriority)
}
