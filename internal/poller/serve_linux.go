package poller

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// sweepInterval is the precision of deadlines, and the longest delay of a stop.
	sweepInterval = 250 * time.Millisecond
	// batchSizePerCore is the number of sessions made runnable at once, about 3 ms of
	// handshakes. It bounds how long the process's other goroutines wait for a core.
	batchSizePerCore = 16
	// urgentBatchSizePerCore applies, to the cores in use, while Config.HasUrgentWork. See journal/publication.md.
	urgentBatchSizePerCore = 2
	// shortBacklogPerCore is a length of the listen queue at which no client has waited long.
	shortBacklogPerCore = 128
	// maxBacklogPerCore is the length of the listen queue, about 300 ms of handshakes.
	// The kernel drops further connection requests, which costs this process nothing.
	// Accepting and closing them took half of its time: see journal/overload.md.
	maxBacklogPerCore = 768
	// maxBacklogDelay is the wait in the listen queue after which a connection is closed.
	// Its client would otherwise time out after the server has paid for the handshake.
	maxBacklogDelay = 500 * time.Millisecond
	// deferAcceptSeconds is how long the kernel keeps a silent connection from the server.
	deferAcceptSeconds = 5
)

// loop owns the listener, the epoll set and the table of connections.
type loop struct {
	config          Config
	listener, epoll int
	coreCount       int
	startedAt       time.Time
	// connections is indexed by descriptor. An entry outlives its connection
	// until a sweep after its deadline, and an event for it then has no effect.
	connections []*connection
	workers     workerPool
	yielder     *yielder
	governor    *governor

	// sweptAt is in nanoseconds since startedAt.
	sweptAt, openCount  atomic.Int64
	overloaded, stopped atomic.Bool
}

// ServeListener serves the listener until ctx ends, then closes it and every connection,
// and waits for the running sessions.
func ServeListener(ctx context.Context, listener *net.TCPListener, config Config) error {
	l := &loop{config: config, coreCount: runtime.GOMAXPROCS(0), startedAt: time.Now()}
	var err error
	if l.listener, err = detachListener(listener); err != nil {
		return fmt.Errorf("take over listener: %w", err)
	}
	defer closeDescriptor(l.listener)
	if l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	defer closeDescriptor(l.epoll)
	if l.yielder, err = newYielder(); err != nil {
		return err
	}
	defer l.yielder.closeFile()
	// Accepted sockets inherit TCP_NODELAY, and arrive together with their first bytes.
	if err := errors.Join(
		unix.SetsockoptInt(l.listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(l.listener, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferAcceptSeconds),
		unix.Listen(l.listener, maxBacklogPerCore*l.coreCount),
		unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, l.listener, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.listener)}),
	); err != nil {
		return fmt.Errorf("configure listener: %w", err)
	}
	defer func() {
		l.stopped.Store(true)
		l.wakeExpiredConnections()
		l.workers.stopWorkers()
	}()
	l.governor = newGovernor(l.coreCount)
	if config.AdjustsCoreCount {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go l.governor.runControlLoop(ctx)
	}
	return l.runEventLoop(ctx)
}

// detachListener moves the socket out of the Go runtime's poller, which would
// otherwise wake a thread for every new connection.
func detachListener(listener *net.TCPListener) (descriptor int, err error) {
	defer listener.Close()
	raw, err := listener.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, err)
}

// runEventLoop leaves waiting input in the kernel's queues. In the scheduler's queue it
// would delay heartbeats and collections by seconds: see journal/overload.md.
func (l *loop) runEventLoop(ctx context.Context) error {
	buffer := make([]unix.EpollEvent, batchSizePerCore*l.coreCount)
	var load loadTracker
	for ctx.Err() == nil {
		events := buffer
		if l.config.HasUrgentWork != nil && l.config.HasUrgentWork() {
			events = buffer[:min(urgentBatchSizePerCore*runtime.GOMAXPROCS(0), len(buffer))]
		}
		count, err := l.pollEvents(events)
		if err != nil {
			return err
		}
		isBehind, age := l.dispatchEvents(events[:count], len(events)), time.Since(l.startedAt)
		load.recordPoll(age, isBehind, !l.governor.isReduced.Load())
		l.governor.reportDelay(load.busyPeriod)
		l.overloaded.Store(load.isOverloaded)
		if age-time.Duration(l.sweptAt.Load()) >= sweepInterval {
			l.sweptAt.Store(int64(age))
			l.wakeExpiredConnections()
		}
		if isBehind {
			if err := l.yielder.waitForIdleCore(); err != nil {
				return err
			}
		} else if count > 0 {
			time.Sleep(load.getPollInterval(age))
		}
	}
	return nil
}

// pollEvents returns the pending events. Only if there are none does it block, so that
// an idle server neither spins nor delays its next request.
func (l *loop) pollEvents(events []unix.EpollEvent) (int, error) {
	pending, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno == 0 && pending > 0 {
		return int(pending), nil
	}
	count, err := unix.EpollWait(l.epoll, events, int(sweepInterval.Milliseconds()))
	if errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return count, os.NewSyscallError("epoll_wait", err)
}

// dispatchEvents wakes at most batchSize sessions, started ones first, and reports whether more may be waiting.
func (l *loop) dispatchEvents(events []unix.EpollEvent, batchSize int) bool {
	acceptable, isFull := false, len(events) == batchSize
	for _, event := range events {
		if int(event.Fd) == l.listener {
			acceptable = true
			continue
		}
		batchSize--
		if c := l.connections[event.Fd]; c != nil {
			if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
				c.hungUp.Store(true)
			}
			l.notifyConnection(c)
		}
	}
	if acceptable {
		batchSize -= l.acceptConnections(min(batchSize, l.config.MaxConnectionCount-int(l.openCount.Load())))
	}
	return isFull || batchSize == 0
}

// acceptConnections starts at most limit sessions, and returns their number.
func (l *loop) acceptConnections(limit int) (count int) {
	info, err := unix.GetsockoptTCPInfo(l.listener, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	// For a listener this field holds the queue's length.
	backlog := int(info.Unacked)
	mayBeAbandoned := backlog > shortBacklogPerCore*l.coreCount
	for ; backlog > 0 && count < limit; backlog-- {
		descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(l.listener), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch {
		case errno != 0:
			// The listener is level-triggered, so the next poll tries again.
			return count
		case mayBeAbandoned && isAbandoned(int(descriptor)):
			closeDescriptor(int(descriptor))
		default:
			l.addConnection(int(descriptor))
			count++
		}
	}
	return count
}

// isAbandoned reports whether the client of a new connection has closed it, or has waited longer than maxBacklogDelay.
func isAbandoned(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err != nil || info.State != unix.BPF_TCP_ESTABLISHED || time.Duration(info.Last_data_recv)*time.Millisecond > maxBacklogDelay
}

func (l *loop) addConnection(descriptor int) {
	if missing := descriptor + 1 - len(l.connections); missing > 0 {
		l.connections = append(l.connections, make([]*connection, missing)...)
	}
	c := new(connection)
	c.loop, c.descriptor = l, descriptor
	l.connections[descriptor] = c
	l.openCount.Add(1)
	l.notifyConnection(c)
}

// wakeExpiredConnections wakes the connections whose deadline has passed, or all after a stop.
func (l *loop) wakeExpiredConnections() {
	for descriptor, c := range l.connections {
		if c != nil && c.checkUsable() != nil {
			l.notifyConnection(c)
			if c.isClosed() {
				l.connections[descriptor] = nil
			}
		}
	}
}
