//go:build !linux

package retention

func adviseHugePages([]byte) {}
