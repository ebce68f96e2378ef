package poller

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// sweepInterval is the interval of a Load, and the longest delay of an eviction or a stop.
	sweepInterval = 250 * time.Millisecond
	// timeoutChecksPerStall sets the precision of timeouts to a fraction of Config.StallTimeout.
	timeoutChecksPerStall = 16
	// urgentBatchSizePerCore applies, to the cores in use, while Config.HasUrgentWork. See journal/decisions/publication.md.
	urgentBatchSizePerCore = 2
	// maxReducedDelay is the busy period after which the loop asks the governor for cores. It follows a pollInterval at a utilization of 71%.
	maxReducedDelay = 75 * time.Millisecond
	// minAdmissionCountPerCore is the share of pending connections in a batch that started ones would fill.
	minAdmissionCountPerCore = admission.BatchSizePerCore / 4
)

// loop owns the listener, the epoll set and the table of connections.
type loop struct {
	epollSet
	config    Config
	listener  int
	coreCount int
	startedAt time.Time
	// connections is indexed by descriptor. An entry outlives its connection
	// until the next sweep, and an event for it then has no effect.
	connections []*connection
	pending     pendingQueue
	handshakes  handshakeClock
	workers     workerPool
	yielder     *admission.Yielder
	meter       meter
	// reportedAt and sweptAt are offsets from startedAt.
	reportedAt, sweptAt time.Duration

	// missingSlotCount is the most connections that waited for another's end, in this interval.
	missingSlotCount int

	// handshakeCount connections have sent no request, and sessionCount have a worker.
	openCount, handshakeCount, sessionCount, authenticatedCount atomic.Int64
	overloaded, stopped                                         atomic.Bool
}

// ServeListener serves a listener of netconn.ListenTCP until ctx ends, then closes it and every connection,
// and waits for the running sessions.
func ServeListener(ctx context.Context, listener *net.TCPListener, config Config) error {
	l := &loop{config: config, coreCount: governor.GetMaxCoreCount(), startedAt: time.Now()}
	var err error
	if l.listener, err = detachListener(listener); err != nil {
		return fmt.Errorf("take over listener: %w", err)
	}
	defer closeDescriptor(l.listener)
	if l.epollSet, err = openEpollSet(ctx, config.Interactive != nil); err != nil {
		return err
	}
	defer l.closeEpollSet()
	if l.yielder, err = admission.NewYielder(); err != nil {
		return err
	}
	defer l.yielder.Close()
	l.meter.cpuTime = timeutil.ReadCPUTime()
	if err := l.registerListener(); err != nil {
		return fmt.Errorf("configure listener: %w", err)
	}
	defer func() {
		l.stopped.Store(true)
		l.pending.closeConnections()
		l.sweepConnections()
		l.workers.stopWorkers()
	}()
	if config.AdjustsCoreCount {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go governor.RunUntilDone(ctx, governor.Throughput)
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

func (l *loop) registerListener() error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.listener)}
	if l.config.Interactive != nil {
		event.Events |= unix.EPOLLET
		netconn.LimitRetransmissions(l.listener, true)
	} else if err := unix.Listen(l.listener, maxBacklogPerCore*l.coreCount); err != nil {
		return err
	}
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, l.listener, &event)
}

// runEventLoop leaves waiting input in the kernel's queues. In the scheduler's queue it
// would delay heartbeats and collections by seconds: see journal/decisions/overload.md.
func (l *loop) runEventLoop(ctx context.Context) error {
	buffer := make([]unix.EpollEvent, admission.BatchSizePerCore*l.coreCount)
	sleeper, err := openSleeper()
	if err != nil {
		return err
	}
	defer sleeper.closeSleeper()
	var load loadTracker
	sweepTime := getNextSweepTime()
	for ctx.Err() == nil {
		events := buffer
		if l.config.HasUrgentWork != nil && l.config.HasUrgentWork() {
			events = buffer[:min(urgentBatchSizePerCore*runtime.GOMAXPROCS(0), len(buffer))]
		}
		count, err := l.pollEvents(events, min(l.pending.getPollTimeout(load.wasBehind), max(0, time.Until(sweepTime))))
		if err != nil {
			return err
		}
		acceptedCount := l.meter.load.AcceptedCount
		isBehind, age := l.dispatchEvents(events[:count], len(events)), time.Since(l.startedAt)
		load.eventCount += count + l.meter.load.AcceptedCount - acceptedCount
		load.recordPoll(age, isBehind, !governor.IsReduced())
		if load.busyPeriod > maxReducedDelay || isBehind && l.config.Interactive != nil {
			governor.RequestCores()
		}
		l.overloaded.Store(load.isOverloaded)
		l.meter.load.InputDelay = max(l.meter.load.InputDelay, load.busyPeriod)
		if !time.Now().Before(sweepTime) {
			sweepTime = getNextSweepTime()
			l.finishInterval(age)
		}
		if isBehind {
			if err := l.yielder.WaitForIdleCore(); err != nil {
				return err
			}
		} else if count > 0 && l.config.Interactive == nil {
			if err := sleeper.sleepFor(load.getPollInterval(age)); err != nil {
				return err
			}
			load.eventCount = 0
		}
	}
	return nil
}

// getNextSweepTime shares a wakeup with the process's other periodic tasks. It skips one that would end a very short interval.
func getNextSweepTime() time.Time {
	return timeutil.GetNextMultiple(time.Now().Add(sweepInterval/2), sweepInterval)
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
	if l.config.Interactive != nil {
		l.pending.hasBacklog = l.pending.hasBacklog || acceptable
		batchSize = max(batchSize, minAdmissionCountPerCore*l.coreCount)
		batchSize -= l.admitConnections(batchSize)
	} else if acceptable {
		batchSize -= l.acceptConnections(batchSize)
	}
	if l.config.FinishBatch != nil && !isFull && len(events) > 0 {
		l.workers.enqueue(callback(l.config.FinishBatch))
	}
	return isFull || batchSize == 0
}

// finishInterval does the work of each sweepInterval.
func (l *loop) finishInterval(age time.Duration) {
	if age-l.sweptAt >= l.config.StallTimeout/timeoutChecksPerStall {
		l.sweptAt = age
		l.sweepConnections()
	}
	if l.config.Interactive != nil && l.pending.countConnections() >= l.config.Interactive.MaxPendingCount*7/8 {
		l.pending.ordinary.closeAbandonedConnections()
	}
	if l.missingSlotCount > 0 {
		l.evictConnections(l.missingSlotCount)
		l.missingSlotCount = 0
	}
	load := l.meter.finishInterval()
	load.Interval, load.CoreCount, l.reportedAt = age-l.reportedAt, l.coreCount, age
	load.OpenCount, load.HandshakeCount = int(l.openCount.Load()), int(l.handshakeCount.Load())
	load.StartDelay = max(load.StartDelay, l.pending.ordinary.getLongestWait())
	if l.config.ReportLoad != nil {
		l.config.ReportLoad(load)
	}
}
