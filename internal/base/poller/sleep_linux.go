package poller

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleeper sleeps on a kernel timer. Each timer of the Go runtime also wakes its monitor thread twice.
type sleeper struct {
	descriptor int
	// file owns descriptor.
	file *os.File
	raw  syscall.RawConn
}

func openSleeper() (s sleeper, err error) {
	if s.descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return s, os.NewSyscallError("timerfd_create", err)
	}
	s.file = os.NewFile(uintptr(s.descriptor), "timer")
	if s.raw, err = s.file.SyscallConn(); err != nil {
		s.closeSleeper()
	}
	return s, err
}

func (s sleeper) closeSleeper() { _ = s.file.Close() }

// sleepFor requires a positive duration.
func (s sleeper) sleepFor(duration time.Duration) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("timerfd_settime", errno)
	}
	return s.raw.Read(func(descriptor uintptr) bool {
		var expiryCount uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno != unix.EAGAIN
	})
}
