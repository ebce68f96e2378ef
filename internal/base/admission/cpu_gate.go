package admission

import (
	"context"
	"runtime"
)

// BatchSizePerCore is the number of requests made runnable at once, about 3 ms of
// handshakes. It bounds how long the process's other goroutines wait for a core.
const BatchSizePerCore = 16

// CPUGate keeps excess requests out of the Go scheduler, whose queue has no priorities
// and would delay heartbeats by seconds. It admits one batch of requests, and the
// next only once a core is idle again. See journal/front-end.md.
type CPUGate struct {
	turns *Semaphore
	// exhausted has capacity 1.
	exhausted chan struct{}
}

// StartCPUGate returns a gate that admits requests until ctx ends.
func StartCPUGate(ctx context.Context) (*CPUGate, error) {
	yielder, err := NewYielder()
	if err != nil {
		return nil, err
	}
	batchSize := BatchSizePerCore * runtime.GOMAXPROCS(0)
	g := &CPUGate{turns: NewSemaphore(batchSize), exhausted: make(chan struct{}, 1)}
	go func() {
		defer yielder.Close()
		for {
			select {
			case <-ctx.Done():
				return
			case <-g.exhausted:
			}
			for g.turns.GetWaiterCount() > 0 {
				_ = yielder.WaitForIdleCore() // A failure only admits the batch early.
				g.turns.Release(batchSize)
			}
		}
	}()
	return g, nil
}

// TryEnter reports whether the caller may compute without waiting.
func (g *CPUGate) TryEnter() bool { return g.turns.TryAcquire() }

// AwaitTurn returns when the caller may compute for about a millisecond, or with the error of ctx.
func (g *CPUGate) AwaitTurn(ctx context.Context, class Class) error {
	return g.turns.Acquire(ctx, class, func() {
		select {
		case g.exhausted <- struct{}{}:
		default:
		}
	})
}
