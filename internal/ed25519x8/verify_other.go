//go:build !amd64

package ed25519x8

const isSupported = false

func verifyLanes([]Input, *[LaneCount]bool) {}
