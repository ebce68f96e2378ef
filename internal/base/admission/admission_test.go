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

// enqueueWaiter sends value to admitted once it has a turn.
func enqueueWaiter(ctx context.Context, gate *CPUGate, class Class, value int, admitted chan<- int) {
	go func() {
		if gate.AwaitTurn(ctx, class) == nil {
			admitted <- value
		}
	}()
	synctest.Wait()
}

func TestCPUGateServesEachClassByItsWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, admitted, totalWeight := new(CPUGate), make(chan int), 0
		for class := Bulk; class >= 0; class-- {
			totalWeight += classWeights[class]
			for range 100 {
				enqueueWaiter(t.Context(), gate, class, int(class), admitted)
			}
		}
		gate.admitBatch(totalWeight)
		var counts [ClassCount]int
		for range totalWeight {
			counts[<-admitted]++
		}
		require.Equal(t, classWeights, counts)
	})
}

func TestCPUGateServesInOrderAndForgetsCanceledWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, admitted := new(CPUGate), make(chan int)
		canceled, cancel := context.WithCancel(t.Context())
		for index := range 3 {
			enqueueWaiter(canceled, gate, Revocation, -1, admitted)
			enqueueWaiter(t.Context(), gate, Revocation, index, admitted)
		}
		cancel()
		synctest.Wait()
		for expectedIndex := range 3 {
			gate.admitBatch(1)
			require.Equal(t, expectedIndex, <-admitted)
		}
		gate.admitBatch(1)
		require.Equal(t, []error{nil, context.Canceled}, []error{gate.AwaitTurn(canceled, Read), gate.AwaitTurn(canceled, Read)})
	})
}

func TestCPUGateAdmitsEveryCaller(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	gate, err := StartCPUGate(ctx)
	require.NoError(t, err)
	var callers sync.WaitGroup
	for index := range 10_000 {
		callers.Go(func() { assert.NoError(t, gate.AwaitTurn(ctx, Class(index)%ClassCount)) })
	}
	callers.Wait()
}

func TestKeyedLimitIsPerKeyAndForgetsUnusedKeys(t *testing.T) {
	limit := NewKeyedLimit[string](1)
	require.Equal(t, []bool{true, false, true}, []bool{limit.TryAcquire("a", 1), limit.TryAcquire("a", 1), limit.TryAcquire("b", 1)})
	limit.Release("a", 1)
	limit.Release("b", 1)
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

func TestWaiterEvictsOnlyTheExpiredLeasesThatItNeedsAndSmallOnesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startTime := NewBudget(100), time.Now()
		evictedSizes, grantedSizes := make(chan int64, 3), make(chan int64, 2)
		for _, size := range []int64{10, 60, 30} {
			lease := new(Lease)
			reservation := budget.NewReservation(lease, size)
			require.True(t, reservation.TryGrow(size))
			lease.BeginTransfer(func() {
				evictedSizes <- size
				reservation.Release()
			})
		}
		for _, size := range []int64{35, 20} {
			go func() {
				assert.NoError(t, budget.NewReservation(new(Lease), size).Grow(t.Context(), size))
				grantedSizes <- size
			}()
			synctest.Wait()
		}
		budget.mutex.Lock()
		assert.EqualValues(t, 20, budget.waiters[0].remainingBytes)
		budget.mutex.Unlock()
		require.EqualValues(t, 55, <-grantedSizes+<-grantedSizes)
		require.Equal(t, leaseDuration, time.Since(startTime))
		require.EqualValues(t, 60, <-evictedSizes)
		require.Empty(t, evictedSizes)
	})
}

func TestWaiterThatBecomesFirstTakesFreeMemoryAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		require.True(t, budget.NewReservation(new(Lease), 60).TryGrow(60))
		go func() { _ = budget.NewReservation(new(Lease), 50).Grow(t.Context(), 50) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.NoError(t, budget.NewReservation(new(Lease), 30).Grow(ctx, 30))
	})
}
