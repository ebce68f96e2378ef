package poller

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// socket is a non-blocking descriptor in the loop's edge-triggered epoll set.
// At most one worker runs its session at a time, and only that worker uses the descriptor.
type socket struct {
	loop       *loop
	owner      *connection
	descriptor int
	// events is the registered interest, or 0 before the first wait.
	events uint32
	// drained is set when the last read emptied the kernel's buffer, so that
	// another can succeed only after an event.
	drained bool
	// extraFlags are those of each send and receive.
	extraFlags    uintptr
	sentByteCount int
	progress      netconn.Progress
	// startTime is when the session began.
	startTime time.Time
	// A timeout applies only while waitsForClient is set.
	waitsForClient, isBetweenRequests, hasBegunRequest, hasTimedOut atomic.Bool
	// hungUp is set once the peer has closed. No event follows that one.
	hungUp atomic.Bool
	// isClaimant is set if the connection passed other pending ones, and isMoved once a stream owns the descriptor.
	isClaimant, isMoved, isLate bool
	rank                        atomic.Int32

	mu sync.Mutex
	// wake holds an event that the running worker has not seen. It is nil while no worker runs.
	wake chan struct{}
	// cancel ends the context of the last NewContext, if there was one.
	cancel context.CancelFunc
	// isClosed changes under mu.
	isClosed atomic.Bool
}

// maxSmallOutputBytes holds a handshake and a receipt, and fits in any receive window.
const maxSmallOutputBytes = 8 << 10

const inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET

// GetOpenCount returns the number of open connections of the listener.
func (s *socket) GetOpenCount() int { return int(s.loop.openCount.Load()) }

// IsOverloaded reports whether input has been waiting for CPU time for a while.
func (s *socket) IsOverloaded() bool { return s.loop.overloaded.Load() }

// IsLate reports whether only Config.ServesLate has kept the connection open.
func (s *socket) IsLate() bool { return s.isLate }

// HasClientLeft reports whether the client is known to have closed the connection.
func (s *socket) HasClientLeft() bool { return s.hungUp.Load() }

// NewContext returns the context of the current request. It ends when the client leaves, after a timeout, and at the stop.
func (s *socket) NewContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	if s.registerEvents(inputEvents) != nil {
		cancel()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cancel = cancel
	s.cancelIfEndedLocked()
	return ctx, cancel
}

func (s *socket) cancelIfEndedLocked() {
	if s.cancel != nil && (s.hungUp.Load() || s.checkUsable() != nil) {
		s.cancel()
	}
}

func (s *socket) beginRequest(isFirst bool) {
	s.progress.Restart()
	s.isBetweenRequests.Store(false)
	if isFirst {
		s.hasBegunRequest.Store(true)
		s.loop.handshakeCount.Add(-1)
	}
	if isFirst && s.loop.config.Interactive != nil {
		s.loop.handshakes.recordCompletion(s.startTime, time.Now())
	}
	if isFirst && s.loop.config.ReportLoad != nil {
		s.loop.meter.offerSample(s.descriptor)
	}
}

func (s *socket) endRequest() {
	s.progress.Restart()
	s.isBetweenRequests.Store(true)
}

func (s *socket) registerEvents(events uint32) error {
	operation := unix.EPOLL_CTL_MOD
	switch {
	case s.events&events == events:
		return nil
	case s.events == 0:
		operation = unix.EPOLL_CTL_ADD
	}
	s.events |= events
	event := unix.EpollEvent{Events: s.events, Fd: int32(s.descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.loop.epoll, operation, s.descriptor, &event))
}

func (s *socket) checkUsable() error {
	switch {
	case s.loop.stopped.Load():
		return net.ErrClosed
	case s.hasTimedOut.Load():
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForEvent returns after the next event, which may be one of another kind.
func (s *socket) waitForEvent(events uint32) error {
	if err := s.registerEvents(events); err != nil {
		return err
	}
	s.waitsForClient.Store(true)
	<-s.wake
	s.waitsForClient.Store(false)
	s.drained = false
	return s.checkUsable()
}

// awaitInput returns when a read may succeed, or with ErrIdle if idle is set and it would have to wait.
func (s *socket) awaitInput(idle bool) error {
	if err := s.checkUsable(); err != nil || !s.drained {
		return err
	}
	if !idle {
		return s.waitForEvent(inputEvents)
	}
	if err := s.registerEvents(inputEvents); err != nil {
		return err
	}
	s.waitsForClient.Store(true)
	return ErrIdle
}

// transferBytes makes a raw system call. It cannot block, so telling the scheduler
// would only make it hand the thread's work to another thread.
func (s *socket) transferBytes(trap uintptr, p []byte) (int, unix.Errno) {
	flags := unix.MSG_NOSIGNAL | s.extraFlags
	count, _, errno := unix.RawSyscall6(trap, uintptr(s.descriptor), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	return int(count), errno
}

// receiveBytes returns 0 and no error if there is no input.
func (s *socket) receiveBytes(p []byte) (int, error) {
	switch count, errno := s.transferBytes(unix.SYS_RECVFROM, p); {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		s.drained = errno == unix.EAGAIN
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError("recvfrom", errno)
	case count == 0:
		return 0, io.EOF
	default:
		s.drained = count < len(p) && !s.hungUp.Load()
		s.progress.AddBytes(count)
		s.loop.meter.receivedBytes.Add(int64(count))
		return count, nil
	}
}

func (s *socket) sendBytes(p []byte) error {
	// The limit also applies to a closed receive window, which a proxy keeps while a slow client reads a large response.
	if s.loop.config.Interactive != nil && s.sentByteCount <= maxSmallOutputBytes && s.sentByteCount+len(p) > maxSmallOutputBytes {
		netconn.LimitRetransmissions(s.descriptor, false)
	}
	s.sentByteCount += len(p)
	for len(p) > 0 {
		switch count, errno := s.transferBytes(unix.SYS_SENDTO, p); errno {
		case 0:
			p = p[count:]
			s.progress.AddBytes(count)
			s.loop.meter.sentBytes.Add(int64(count))
		case unix.EINTR:
		case unix.EAGAIN:
			if err := s.checkUsable(); err != nil {
				return err
			}
			if err := s.waitForEvent(inputEvents | unix.EPOLLOUT); err != nil {
				return err
			}
		default:
			return os.NewSyscallError("sendto", errno)
		}
	}
	return nil
}

// sendLastBytes puts the end of the output and the FIN in one packet. A close alone would discard
// that output if input is unread. Errors are ignored, because the peer may be gone already.
func (s *socket) sendLastBytes(flush func() error) {
	s.extraFlags = unix.MSG_MORE
	_ = flush()
	unix.RawSyscallNoError(unix.SYS_SHUTDOWN, uintptr(s.descriptor), unix.SHUT_WR, 0)
}

// GrowReceiveWindow lets the client send byteCount bytes between two polls. Otherwise the window starts
// at 64 KiB, and each one costs an update and a wakeup. Unlike SO_RCVBUF, SO_RCVLOWAT leaves autotuning on.
func (s *socket) GrowReceiveWindow(byteCount int) {
	for _, lowWaterMark := range [...]int32{int32(byteCount), 1} {
		// After a failure the window grows as usual.
		_, _, _ = unix.RawSyscall6(
			unix.SYS_SETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&lowWaterMark)), unsafe.Sizeof(lowWaterMark), 0)
	}
}

// ResetOnClose makes the close end the connection with a single packet.
func (s *socket) ResetOnClose() {
	linger := unix.Linger{Onoff: 1}
	// After a failure the connection closes as usual.
	_, _, _ = unix.RawSyscall6(
		unix.SYS_SETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_LINGER, uintptr(unsafe.Pointer(&linger)), unsafe.Sizeof(linger), 0)
}

// closeSocket also removes the descriptor from the epoll set.
func (s *socket) closeSocket(hadRequest bool) {
	s.mu.Lock()
	s.wake = nil
	s.isClosed.Store(true)
	s.mu.Unlock()
	if !hadRequest {
		s.loop.handshakeCount.Add(-1)
	}
	if !s.isMoved {
		closeDescriptor(s.descriptor)
	}
	s.releaseSlot()
}

func closeDescriptor(descriptor int) {
	unix.RawSyscallNoError(unix.SYS_CLOSE, uintptr(descriptor), 0, 0)
}

// detachWorker detaches the worker, unless an event arrived that it has not seen.
func (s *socket) detachWorker() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drained = false
	select {
	case <-s.wake:
		return false
	default:
		s.wake = nil
		return true
	}
}
