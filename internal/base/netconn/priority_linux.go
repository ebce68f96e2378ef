package netconn

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// A connection request has priority if its hop limit exceeds that of any common system. Unlike
// a DSCP, that mark crosses the Internet. Anyone can set it, so it grants only a place in the listen queue.
const (
	priorityHopLimit    = 255
	maxOrdinaryHopLimit = 128
)

// MarkPriority is a net.Dialer's Control function that lets the connection request pass DropOrdinaryRequests.
func MarkPriority(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// The option of the other address family fails.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TTL, priorityHopLimit)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, priorityHopLimit)
	})
}

const (
	loadByte      = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	jumpIfGreater = unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K
	// Offsets count from the TCP header, or from ipHeader, which is SKF_NET_OFF.
	ipHeader = 1<<32 - 0x100000
)

var ordinaryRequestFilter = []unix.SockFilter{
	{Code: loadByte, K: 13}, // TCP flags
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x02, Jf: 7}, // Keep any segment without SYN.
	{Code: loadByte, K: ipHeader},
	{Code: jumpIfGreater, K: 0x4f, Jt: 2}, // The IP version is above 4.
	{Code: loadByte, K: ipHeader + 8},     // IPv4 time to live
	{Code: unix.BPF_JMP | unix.BPF_JA, K: 1},
	{Code: loadByte, K: ipHeader + 7}, // IPv6 hop limit
	{Code: jumpIfGreater, K: maxOrdinaryHopLimit, Jt: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},         // Drop.
	{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1}, // Keep.
}

// DropOrdinaryRequests makes the kernel drop a listener's connection requests, except those of MarkPriority, or ends that.
// Their clients repeat them, as they do when the listen queue is full.
func DropOrdinaryRequests(listener int, isEnabled bool) error {
	if !isEnabled {
		return unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}
	program := unix.SockFprog{Len: uint16(len(ordinaryRequestFilter)), Filter: &ordinaryRequestFilter[0]}
	return unix.SetsockoptSockFprog(listener, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
}
