package poller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// yielder gives a goroutine the lowest priority that the Go scheduler allows. The
// runtime polls the network only when a core has no runnable goroutine, or else every
// 10 ms. Waiting there for a descriptor that is already readable therefore lets all
// runnable goroutines, and all that network input wakes, go first. runtime.Gosched
// would not: it keeps the run queue busy, so that the network is not polled.
type yielder struct {
	file *os.File
	raw  syscall.RawConn
}

func newYielder() (*yielder, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	y := &yielder{file: os.NewFile(uintptr(descriptor), "eventfd")}
	if y.raw, err = y.file.SyscallConn(); err != nil {
		y.closeFile()
		return nil, err
	}
	return y, nil
}

func (y *yielder) waitForIdleCore() error {
	var writeErr error
	isSignaled := false
	err := y.raw.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		// Each write is a new edge, and the counter has 64 bits, so it is never read.
		_, writeErr = unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
		isSignaled = true
		return writeErr != nil
	})
	if err = errors.Join(err, writeErr); err != nil {
		return fmt.Errorf("yield to the scheduler: %w", err)
	}
	return nil
}

func (y *yielder) closeFile() { _ = y.file.Close() } // It holds no data.
