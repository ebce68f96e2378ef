package timeutil

import "time"

// NoTimeout makes WaitForSignal wait without a timer. It can still be added to a time.
const NoTimeout = 100 * 365 * 24 * time.Hour

// WaitForSignal reports whether signal, which may be nil, is closed within timeout.
func WaitForSignal(signal <-chan struct{}, timeout time.Duration) bool {
	if timeout == NoTimeout {
		<-signal
		return true
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-signal:
		return true
	case <-timer.C:
		return false
	}
}
