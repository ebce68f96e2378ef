//go:build !cgo || !linux

package malloc

const hasTrim = false

func trimArenas() {}
