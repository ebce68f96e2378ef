//go:build !linux

package cpupriority

// RequestShortSlices does nothing.
func RequestShortSlices() error { return nil }

// LowerPriority does nothing.
func LowerPriority() error { return nil }

// CoalesceTimers does nothing.
func CoalesceTimers() {}
