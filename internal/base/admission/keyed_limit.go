package admission

import "sync"

// KeyedLimit bounds the concurrent requests of each owner, so that none takes all of a shared resource.
type KeyedLimit[Key comparable] struct {
	limit  int
	mutex  sync.Mutex
	counts map[Key]int
}

// NewKeyedLimit returns a KeyedLimit with limit slots for each key.
func NewKeyedLimit[Key comparable](limit int) *KeyedLimit[Key] {
	return &KeyedLimit[Key]{limit: limit, counts: make(map[Key]int)}
}

// TryAcquire takes slotCount slots of key if they are free.
func (l *KeyedLimit[Key]) TryAcquire(key Key, slotCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[key]+slotCount > l.limit {
		return false
	}
	l.counts[key] += slotCount
	return true
}

// Release returns slotCount slots of key.
func (l *KeyedLimit[Key]) Release(key Key, slotCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts[key] -= slotCount; l.counts[key] == 0 {
		delete(l.counts, key)
	}
}
