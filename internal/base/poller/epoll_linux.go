package poller

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollSet is the epoll instance of a loop. Its waits are in the Go runtime's poller,
// because a blocking system call makes the runtime's monitor thread wake about 50 times.
type epollSet struct {
	epoll int
	// outer is epoll itself, and the runtime's threads then wake for every event.
	// Or it is a second instance, which reports the first only during a wait.
	outer int
	// file owns outer.
	file *os.File
	raw  syscall.RawConn
}

// openEpollSet returns a set whose waits end early with ctx.
func openEpollSet(ctx context.Context, wakesForEveryEvent bool) (e epollSet, err error) {
	if e.outer, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return e, os.NewSyscallError("epoll_create1", err)
	}
	nonblockErr := unix.SetNonblock(e.outer, true)
	file := os.NewFile(uintptr(e.outer), "epoll")
	e.epoll, e.file = e.outer, file
	if e.raw, err = file.SyscallConn(); err == nil && !wakesForEveryEvent {
		if e.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
			err = e.watchInnerSet(unix.EPOLL_CTL_ADD, 0)
		}
	}
	if err = errors.Join(nonblockErr, err); err != nil {
		e.closeEpollSet()
		return e, fmt.Errorf("open epoll set: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) }) // It fails after the close.
	return e, nil
}

func (e *epollSet) watchInnerSet(operation int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(e.outer, operation, e.epoll, &unix.EpollEvent{Events: events}))
}

func (e *epollSet) closeEpollSet() {
	if _ = e.file.Close(); e.epoll != e.outer {
		closeDescriptor(e.epoll)
	}
}

// pollEvents returns the pending events. Only if there are none does it wait, for at most
// timeout, so that an idle server neither spins nor delays its next request.
func (e *epollSet) pollEvents(events []unix.EpollEvent, timeout time.Duration) (count int, err error) {
	if timeout == 0 {
		return e.takeEvents(events), nil
	}
	if e.epoll != e.outer {
		if count = e.takeEvents(events); count > 0 {
			return count, nil
		}
		if err := e.watchInnerSet(unix.EPOLL_CTL_MOD, unix.EPOLLIN); err != nil {
			return 0, err
		}
		defer func() { err = errors.Join(err, e.watchInnerSet(unix.EPOLL_CTL_MOD, 0)) }()
	}
	err = errors.Join(e.file.SetReadDeadline(time.Now().Add(timeout)), e.raw.Read(func(uintptr) bool {
		count = e.takeEvents(events)
		return count > 0
	}))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, nil
	}
	return count, os.NewSyscallError("epoll_wait", err)
}

func (e *epollSet) takeEvents(events []unix.EpollEvent) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(int(count), 0)
}
