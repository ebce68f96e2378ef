// Package admission decides which of a server's waiting requests gets a core, a slot or memory.
package admission

import (
	"container/list"
	"context"
	"sync"

	"github.com/vuong-health-commons/fedfence/internal/base/governor"
)

// Class is a kind of work. Earlier classes have priority, and each has a minimum share.
// Heartbeats and the calls of rounds have none, because they never wait.
type Class int

const (
	// Revocation is a patient's or a registrar's revocation.
	Revocation Class = iota
	// ConsentWrite is any other write.
	ConsentWrite
	// Read is an audit or another read.
	Read
	// Bulk is a batch, an export or the transfer of a model.
	Bulk
	// ClassCount is the number of classes.
	ClassCount
)

var classWeights = [ClassCount]int{Revocation: 32, ConsentWrite: 8, Read: 4, Bulk: 1}

// GetWeight returns the share of the class among those that wait, for a handshake, a core or the Raft log.
func (c Class) GetWeight() int { return classWeights[c] }

// BatchSizePerCore is the number of requests made runnable at once, about 3 ms of
// handshakes. It bounds how long the process's other goroutines wait for a core.
const BatchSizePerCore = 16

// CPUGate keeps excess requests out of the Go scheduler, whose queue has no priorities
// and would delay heartbeats by seconds. It admits one batch of requests, and the
// next only once a core is idle again. See journal/decisions/front-end.md.
type CPUGate struct {
	// exhausted has capacity 1.
	exhausted chan struct{}

	mutex sync.Mutex
	// At least one of the counts is 0.
	freeCount, waiterCount int
	// waiters holds channels of capacity 1, in the order of service.
	waiters  [ClassCount]list.List
	rotation ClassRotation
}

// StartCPUGate returns a gate that admits requests until ctx ends.
func StartCPUGate(ctx context.Context) (*CPUGate, error) {
	yielder, err := NewYielder()
	if err != nil {
		return nil, err
	}
	batchSize := BatchSizePerCore * governor.GetMaxCoreCount()
	g := &CPUGate{exhausted: make(chan struct{}, 1)}
	go func() {
		defer yielder.Close()
		for {
			select {
			case <-ctx.Done():
				return
			case <-g.exhausted:
			}
			for hasWaiters := true; hasWaiters; hasWaiters = g.admitBatch(batchSize) {
				_ = yielder.WaitForIdleCore() // A failure only admits the batch early.
			}
		}
	}()
	return g, nil
}

// AwaitTurn returns when the caller may compute for about a millisecond, or with the error of ctx.
func (g *CPUGate) AwaitTurn(ctx context.Context, class Class) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The last turn already asks for the next batch, so no request waits unless they arrive in a burst.
	if g.freeCount <= 1 {
		select {
		case g.exhausted <- struct{}{}:
		default:
		}
	}
	if g.freeCount > 0 {
		g.freeCount--
		return nil
	}
	granted := make(chan struct{}, 1)
	waiter := g.waiters[class].PushBack(granted)
	g.waiterCount++
	g.mutex.Unlock()
	select {
	case <-granted:
		g.mutex.Lock()
		return nil
	case <-ctx.Done():
	}
	if g.mutex.Lock(); len(granted) > 0 {
		return nil
	}
	g.waiters[class].Remove(waiter)
	g.waiterCount--
	return ctx.Err()
}

// admitBatch replaces the free turns with turnCount, and reports whether callers still wait.
func (g *CPUGate) admitBatch(turnCount int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.freeCount = turnCount; g.waiterCount > 0 && g.freeCount > 0; g.freeCount-- {
		waiters := &g.waiters[g.rotation.ChooseClass(func(class Class) bool { return g.waiters[class].Len() > 0 })]
		waiters.Remove(waiters.Front()).(chan struct{}) <- struct{}{}
		g.waiterCount--
	}
	return g.waiterCount > 0
}

// ClassRotation is a smooth weighted round robin. The zero value is ready for use.
type ClassRotation struct{ credits [ClassCount]int }

// ChooseClass returns the class to serve next. hasWaiters must be true for at least one.
func (r *ClassRotation) ChooseClass(hasWaiters func(Class) bool) Class {
	chosen, totalWeight := ClassCount, 0
	for class := range ClassCount {
		if !hasWaiters(class) {
			continue
		}
		r.credits[class] += classWeights[class]
		totalWeight += classWeights[class]
		if chosen == ClassCount || r.credits[class] > r.credits[chosen] {
			chosen = class
		}
	}
	r.credits[chosen] -= totalWeight
	return chosen
}
