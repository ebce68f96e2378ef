package admission

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Yielder gives a goroutine the lowest priority that the Go scheduler allows. The
// runtime polls the network only when a core has no runnable goroutine, or else every
// 10 ms. Waiting there for a descriptor that is already readable therefore lets all
// runnable goroutines, and all that network input wakes, go first. runtime.Gosched
// would not: it keeps the run queue busy, so that the network is not polled.
type Yielder struct {
	reader, writer *os.File
	raw            syscall.RawConn
}

// NewYielder returns a Yielder, which the caller must close.
func NewYielder() (*Yielder, error) {
	y := new(Yielder)
	var err error
	if y.reader, y.writer, err = os.Pipe(); err != nil {
		return nil, err
	}
	if y.raw, err = y.reader.SyscallConn(); err != nil {
		return nil, errors.Join(err, y.Close())
	}
	return y, nil
}

// WaitForIdleCore returns once a core has nothing else to run, or after about 10 ms.
func (y *Yielder) WaitForIdleCore() error {
	var pipeErr error
	var signal [1]byte
	isSignaled := false
	err := y.raw.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			_, pipeErr = unix.Read(int(descriptor), signal[:])
			return true
		}
		_, pipeErr = y.writer.Write(signal[:])
		isSignaled = true
		return pipeErr != nil
	})
	if err = errors.Join(err, pipeErr); err != nil {
		return fmt.Errorf("yield to the scheduler: %w", err)
	}
	return nil
}

// Close releases the descriptors.
func (y *Yielder) Close() error { return errors.Join(y.reader.Close(), y.writer.Close()) }
