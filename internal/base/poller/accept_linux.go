package poller

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

const (
	// shortBacklogPerCore is a length of the listen queue at which no client has waited long for a core.
	shortBacklogPerCore = 128
	// maxBacklogPerCore is the length of the listen queue, about 300 ms of handshakes.
	// The kernel drops further connection requests, which costs this process nothing.
	// Accepting and closing them took half of its time: see journal/decisions/overload.md.
	maxBacklogPerCore = 768
	// maxBacklogDelay is the wait in the listen queue after which a connection is late, and is closed unless Config.ServesLate.
	// Its client would otherwise time out after the server has paid for the handshake.
	maxBacklogDelay = 500 * time.Millisecond
	// maxSessionCount bounds the connections within a handshake or a request, each of which has a goroutine and buffers.
	maxSessionCount = 20_000
)

func (l *loop) getFreeSlotCount() int {
	return min(l.config.MaxConnectionCount-int(l.openCount.Load()), maxSessionCount-int(l.sessionCount.Load()))
}

// acceptConnections starts at most limit sessions, and returns their number.
func (l *loop) acceptConnections(limit int) (count int) {
	backlog, freeSlotCount := l.readBacklog(), l.getFreeSlotCount()
	l.meter.load.AcceptQueueLength = max(l.meter.load.AcceptQueueLength, backlog)
	l.missingSlotCount = max(l.missingSlotCount, backlog-freeSlotCount)
	mayBeLate := backlog > shortBacklogPerCore*l.coreCount
	for limit = min(limit, freeSlotCount); backlog > 0 && count < limit; backlog-- {
		descriptor, errno := l.acceptDescriptor()
		if errno != 0 {
			// The listener is level-triggered, so the next poll tries again.
			return count
		}
		var state netconn.TCPState
		if mayBeLate {
			state = netconn.ReadTCPState(descriptor)
		}
		if isLate := state.InputIdleTime > maxBacklogDelay; state.IsClosed || isLate && !l.servesLateConnection(descriptor) {
			closeDescriptor(descriptor)
		} else {
			c := l.newConnection(descriptor)
			c.isLate = isLate
			l.startConnection(c)
			count++
		}
	}
	return count
}

// readBacklog returns the length of the listen queue.
func (l *loop) readBacklog() int { return int(netconn.ReadTCPInfo(l.listener).Unacked) }

func (l *loop) acceptDescriptor() (int, unix.Errno) {
	descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(l.listener), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	return int(descriptor), errno
}

func (l *loop) servesLateConnection(descriptor int) bool {
	return l.config.ServesLate != nil && l.config.ServesLate(peekBytes(descriptor, l.pending.firstBytes[:]))
}

func (l *loop) addConnection(descriptor int, isClaimant bool) {
	c := l.newConnection(descriptor)
	c.isClaimant = isClaimant
	l.handshakes.recordStart(c.startTime)
	l.startConnection(c)
}

func (l *loop) startConnection(c *connection) {
	if missing := c.descriptor + 1 - len(l.connections); missing > 0 {
		l.connections = append(l.connections, make([]*connection, missing)...)
	}
	l.connections[c.descriptor] = c
	l.meter.load.AcceptedCount++
	l.notifyConnection(c)
}

func (l *loop) newConnection(descriptor int) *connection {
	c := new(connection)
	c.loop, c.owner, c.descriptor = l, c, descriptor
	c.progress.Restart()
	c.startTime = time.Now()
	l.openCount.Add(1)
	l.handshakeCount.Add(1)
	return c
}
