//go:build !linux

package netconn

// PrioritizeNodeTraffic does nothing.
func PrioritizeNodeTraffic(int) {}
