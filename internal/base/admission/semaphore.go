// Package admission decides which of a server's waiting requests gets a core, a slot or memory.
package admission

import (
	"container/list"
	"context"
	"sync"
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
	classCount
)

// classWeights are the shares of the classes that have waiters.
var classWeights = [classCount]int{Revocation: 32, ConsentWrite: 12, Read: 4, Bulk: 1}

// Semaphore is a counting semaphore that serves its waiters by class.
type Semaphore struct {
	mutex sync.Mutex
	// At least one of the counts is 0.
	freeCount, waiterCount int
	// waiters holds channels of capacity 1, in the order of service.
	waiters [classCount]list.List
	credits [classCount]int
}

// NewSemaphore returns a semaphore with slotCount free slots.
func NewSemaphore(slotCount int) *Semaphore { return &Semaphore{freeCount: slotCount} }

// TryAcquire takes a slot if one is free.
func (s *Semaphore) TryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.takeFreeSlot()
}

func (s *Semaphore) takeFreeSlot() bool {
	if s.freeCount == 0 {
		return false
	}
	s.freeCount--
	return true
}

// Acquire takes a slot, or returns the error of ctx. If it must wait, it calls onWait once it has joined the queue.
func (s *Semaphore) Acquire(ctx context.Context, class Class, onWait func()) error {
	s.mutex.Lock()
	if s.takeFreeSlot() {
		s.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{}, 1)
	waiter := s.waiters[class].PushBack(granted)
	s.waiterCount++
	s.mutex.Unlock()
	onWait()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(granted) > 0 {
		return nil
	}
	s.waiters[class].Remove(waiter)
	s.waiterCount--
	return ctx.Err()
}

// Release adds slotCount free slots.
func (s *Semaphore) Release(slotCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.freeCount += slotCount; s.waiterCount > 0 && s.takeFreeSlot(); s.waiterCount-- {
		waiters := &s.waiters[s.chooseClass()]
		waiters.Remove(waiters.Front()).(chan struct{}) <- struct{}{}
	}
}

// chooseClass is a smooth weighted round robin over the classes that have waiters.
func (s *Semaphore) chooseClass() Class {
	chosen, totalWeight := classCount, 0
	for class := range classCount {
		if s.waiters[class].Len() == 0 {
			continue
		}
		s.credits[class] += classWeights[class]
		totalWeight += classWeights[class]
		if chosen == classCount || s.credits[class] > s.credits[chosen] {
			chosen = class
		}
	}
	s.credits[chosen] -= totalWeight
	return chosen
}

// GetWaiterCount returns the number of calls that wait in Acquire.
func (s *Semaphore) GetWaiterCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waiterCount
}
