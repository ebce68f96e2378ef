package poller

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollSet is the epoll instance of a loop.
type epollSet struct {
	epoll int
	// file is nil unless the Go runtime polls the instance. Its threads then wake for every event, but none blocks for the loop.
	file *os.File
	raw  syscall.RawConn
}

// openEpollSet returns a set whose waits in the runtime, if isPolledByRuntime, end early with ctx.
func openEpollSet(ctx context.Context, isPolledByRuntime bool) (epollSet, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil || !isPolledByRuntime {
		return epollSet{epoll: epoll}, os.NewSyscallError("epoll_create1", err)
	}
	nonblockErr := unix.SetNonblock(epoll, true)
	file := os.NewFile(uintptr(epoll), "epoll")
	raw, err := file.SyscallConn()
	if err = errors.Join(nonblockErr, err); err != nil {
		return epollSet{}, errors.Join(err, file.Close())
	}
	context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) }) // It fails after the close.
	return epollSet{epoll: epoll, file: file, raw: raw}, nil
}

func (e *epollSet) closeEpollSet() {
	if e.file != nil {
		_ = e.file.Close()
	} else {
		closeDescriptor(e.epoll)
	}
}

// pollEvents returns the pending events. Only if there are none does it wait, for at most
// timeout, so that an idle server neither spins nor delays its next request.
func (e *epollSet) pollEvents(events []unix.EpollEvent, timeout time.Duration) (count int, err error) {
	if timeout == 0 {
		return e.takeEvents(events), nil
	}
	if e.file != nil {
		err = errors.Join(e.file.SetReadDeadline(time.Now().Add(timeout)), e.raw.Read(func(uintptr) bool {
			count = e.takeEvents(events)
			return count > 0
		}))
	} else if count = e.takeEvents(events); count == 0 {
		count, err = unix.EpollWait(e.epoll, events, int(timeout.Milliseconds()))
	}
	if errors.Is(err, unix.EINTR) || errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, nil
	}
	return count, os.NewSyscallError("epoll_wait", err)
}

func (e *epollSet) takeEvents(events []unix.EpollEvent) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(int(count), 0)
}
