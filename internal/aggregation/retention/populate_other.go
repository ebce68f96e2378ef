//go:build !linux

package retention

func populatePages([]byte) {}
