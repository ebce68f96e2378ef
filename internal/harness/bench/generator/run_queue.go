package generator

import (
	"runtime"
	"runtime/metrics"
)

// maxRunnablePerCore keeps every core busy, and a goroutine's wait for one near a millisecond.
const maxRunnablePerCore = 4

// newSaturationProbe returns a function, for one goroutine, that reports whether the
// process has more runnable goroutines than its cores can start soon. Phones share no
// CPU, so a burst of device handshakes must not delay another phone's revocation.
func newSaturationProbe() func() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	limit := uint64(maxRunnablePerCore * runtime.GOMAXPROCS(0))
	return func() bool {
		metrics.Read(samples)
		return samples[0].Value.Uint64() > limit
	}
}
