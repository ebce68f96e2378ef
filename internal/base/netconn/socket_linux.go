package netconn

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deferAcceptSeconds is how long the kernel keeps a silent connection from the server.
const deferAcceptSeconds = 5

// retransmissionTimeout is two of the longest supported round trips. The kernel repeats a segment that its own queue
// has dropped twice a second, without a backoff, so the connections of a backlog can keep a link full by themselves.
const retransmissionTimeout = 6 * time.Second

// ReadTCPInfo returns the zero value after an error. Its system call is raw: see UseRawCalls.
func ReadTCPInfo(descriptor int) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(
		unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// ReadTCPState returns the state of the socket with this descriptor.
func ReadTCPState(descriptor int) TCPState {
	info := ReadTCPInfo(descriptor)
	// A peer that reads nothing still acknowledges window probes.
	outputIdleMs := info.Last_data_sent
	if info.Unacked > 0 {
		outputIdleMs = info.Last_ack_recv
	}
	return TCPState{
		IsClosed:  info.State != unix.BPF_TCP_ESTABLISHED,
		RoundTrip: time.Duration(info.Rtt) * time.Microsecond, MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		RoundTripDeviation: time.Duration(info.Rttvar) * time.Microsecond,
		InputIdleTime:      time.Duration(info.Last_data_recv) * time.Millisecond,
		HasOutput:          info.Unacked > 0 || info.Notsent_bytes > 0, OutputIdleTime: time.Duration(outputIdleMs) * time.Millisecond,
		RetransmissionCount: int(info.Total_retrans), DuplicateCount: int(info.Dsack_dups),
	}
}

// configureListener makes accepted sockets inherit TCP_NODELAY and delayed acknowledgements, and arrive together with their first bytes.
func configureListener(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferAcceptSeconds),
	)
}

// LimitUnsentBytes bounds the output that the kernel buffers beyond what the peer can
// receive now. The sockets of a listener inherit it.
func LimitUnsentBytes(descriptor, byteCount int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}

// LimitRetransmissions makes the kernel end a connection whose output stays unacknowledged for retransmissionTimeout, or
// restores the default of about 15 minutes. The sockets of a listener inherit it. A kernel without the option keeps its default.
func LimitRetransmissions(descriptor int, isEnabled bool) {
	timeoutMs := 0
	if isEnabled {
		timeoutMs = int(retransmissionTimeout.Milliseconds())
	}
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, timeoutMs)
}
