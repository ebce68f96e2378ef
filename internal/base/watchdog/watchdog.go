// Package watchdog detects operations that block and cannot be canceled, such as file I/O.
// Its timeouts count running time: a pause of the process or of its machine counts as one sampleInterval.
package watchdog

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const sampleInterval = 100 * time.Millisecond

// StartTimer calls action in its own goroutine after timeout, unless stop is called first. stop waits for an action in progress.
func StartTimer(timeout time.Duration, action func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(sampleInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch timeout -= sampleInterval; {
		case action == nil:
		case timeout > 0:
			timer.Reset(sampleInterval)
		default:
			action()
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		action = nil
		timer.Stop()
	}
}

// WaitForSignal reports whether signal is closed within timeout.
func WaitForSignal(signal <-chan struct{}, timeout time.Duration) bool {
	expired := make(chan struct{})
	defer StartTimer(timeout, func() { close(expired) })()
	select {
	case <-signal:
		return true
	case <-expired:
		return false
	}
}

// Watchdog tracks the operations that have exceeded Timeout and not returned. It is safe for concurrent use, and nil tracks nothing.
type Watchdog struct {
	Timeout time.Duration

	mutex        sync.Mutex
	stalledNames []string
}

// StartOperation records an operation until finish is called, which must happen once.
func (w *Watchdog) StartOperation(name string) (finish func()) {
	if w == nil {
		return func() {}
	}
	var isStalled bool
	stop := StartTimer(w.Timeout, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.stalledNames, isStalled = append(w.stalledNames, name), true
	})
	return func() {
		if stop(); isStalled {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			index := slices.Index(w.stalledNames, name)
			w.stalledNames = slices.Delete(w.stalledNames, index, index+1)
		}
	}
}

// CheckOperations returns an error that names a stalled operation, or nil.
func (w *Watchdog) CheckOperations() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.stalledNames) == 0 {
		return nil
	}
	return fmt.Errorf("%s has been blocked for more than %v", w.stalledNames[0], w.Timeout)
}
