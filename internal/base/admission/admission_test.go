package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// enqueueWaiter sends value to admitted once it has a slot.
func enqueueWaiter(ctx context.Context, s *Semaphore, class Class, value int, admitted chan<- int) {
	go func() {
		if s.Acquire(ctx, class, func() {}) == nil {
			admitted <- value
		}
	}()
	synctest.Wait()
}

func TestSemaphoreServesEachClassByItsWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, admitted, totalWeight := NewSemaphore(0), make(chan int), 0
		for class := Bulk; class >= 0; class-- {
			totalWeight += classWeights[class]
			for range 100 {
				enqueueWaiter(t.Context(), s, class, int(class), admitted)
			}
		}
		s.Release(totalWeight)
		var counts [classCount]int
		for range totalWeight {
			counts[<-admitted]++
		}
		require.Equal(t, classWeights, counts)
	})
}

func TestSemaphoreServesInOrderAndForgetsCanceledWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, admitted := NewSemaphore(0), make(chan int)
		canceled, cancel := context.WithCancel(t.Context())
		for index := range 3 {
			enqueueWaiter(canceled, s, Revocation, -1, admitted)
			enqueueWaiter(t.Context(), s, Revocation, index, admitted)
		}
		cancel()
		synctest.Wait()
		for expectedIndex := range 3 {
			s.Release(1)
			require.Equal(t, expectedIndex, <-admitted)
		}
		s.Release(1)
		require.Equal(t, []bool{true, false}, []bool{s.TryAcquire(), s.TryAcquire()})
	})
}

func TestCPUGateAdmitsEveryCaller(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	gate, err := StartCPUGate(ctx)
	require.NoError(t, err)
	var callers sync.WaitGroup
	for index := range 10_000 {
		callers.Go(func() { assert.NoError(t, gate.AwaitTurn(ctx, Class(index)%classCount)) })
	}
	callers.Wait()
}

func TestKeyedLimitIsPerKeyAndForgetsUnusedKeys(t *testing.T) {
	limit := NewKeyedLimit[string](1)
	require.Equal(t, []bool{true, false, true}, []bool{limit.TryAcquire("a"), limit.TryAcquire("a"), limit.TryAcquire("b")})
	limit.Release("a")
	limit.Release("b")
	require.Empty(t, limit.counts)
}

type progressingHolder struct{}

func (progressingHolder) EvictIfStalled() bool { return false }

func TestPartialTransfersStayWithinTheBudgetAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes = 100
		budget := NewBudget(limitBytes)
		var usedBytes atomic.Int64
		var transfers sync.WaitGroup
		for index := range 200 {
			transfers.Go(func() {
				// Every fourth transfer is abandoned if it must wait.
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{time.Millisecond, time.Minute}[min(index%4, 1)])
				defer cancel()
				size := 1 + rand.Int64N(limitBytes)
				reservation := budget.NewReservation(progressingHolder{}, size)
				defer reservation.Release()
				for range size {
					if err := reservation.Grow(ctx, 1); err != nil {
						assert.Zero(t, index%4, err)
						return
					}
					defer usedBytes.Add(-1)
					assert.LessOrEqual(t, usedBytes.Add(1), int64(limitBytes))
					time.Sleep(rand.N(time.Millisecond))
				}
			})
		}
		transfers.Wait()
		require.EqualValues(t, limitBytes, budget.freeBytes)
		require.Empty(t, budget.holders)
	})
}
