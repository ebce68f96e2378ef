//go:build !linux

package machine

func readStat([]byte) []byte { return nil }
