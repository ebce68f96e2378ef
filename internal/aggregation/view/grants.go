package view

import (
	"hash/maphash"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// A slot has tagBits of a device's hash above a position. With the shard, two devices share an entry with a
// probability of 1 in 2^40, and one of them then reads its mandates once more than it needs to.
const (
	grantShardBits, tagBits = 12, 28
	positionBits            = 64 - tagBits
	maxSlotPosition         = 1<<positionBits - 1
)

// grantSeed keeps a patient from choosing keys that collide.
var grantSeed = maphash.MakeSeed()

// grantTable maps each device to the position of the latest grant that names it, in at most 12.5 bytes per mandate.
// Shards bound the time for which a growth holds the view's lock.
type grantTable struct {
	shards []grantShard
	// expectedGrantCount sizes the shards of a snapshot. Most of them then never grow, because devices have several mandates.
	expectedGrantCount int
	queue              []queuedGrant
	prefetchSum        uint64
}

type queuedGrant struct{ shardIndex, value uint64 }

// grantShard is a hash table with linear probing. An empty slot is 0.
type grantShard struct {
	slots       []uint64
	deviceCount int
}

func hashDevice(device protocol.ID) (shardIndex, tag uint64) {
	hash := maphash.Comparable(grantSeed, device)
	return hash % (1 << grantShardBits), hash >> positionBits
}

func getHomeIndex(tag uint64, slotCount int) uint64 { return tag * uint64(slotCount) >> tagBits }

// findSlot returns the slot of tag, or the empty one for it. The shard must have an empty slot.
func (s *grantShard) findSlot(tag uint64) *uint64 {
	for index := getHomeIndex(tag, len(s.slots)); ; index++ {
		if index == uint64(len(s.slots)) {
			index = 0
		}
		if slot := &s.slots[index]; *slot == 0 || *slot>>positionBits == tag {
			return slot
		}
	}
}

func (s *grantShard) addGrant(value uint64, minSlotCount int) {
	if previous := s.slots; 5*(s.deviceCount+1) > 4*len(previous) {
		s.slots = make([]uint64, max(len(previous)+len(previous)/4+4, minSlotCount))
		for _, stored := range previous {
			if stored != 0 {
				*s.findSlot(stored >> positionBits) = stored
			}
		}
	}
	slot := s.findSlot(value >> positionBits)
	if *slot == 0 {
		s.deviceCount++
	}
	*slot = max(*slot, value)
}

// queueGrant takes effect at the latest at flushGrants.
func (t *grantTable) queueGrant(device protocol.ID, position uint64) {
	const batchSize = 64
	shardIndex, tag := hashDevice(device)
	if t.queue = append(t.queue, queuedGrant{shardIndex, tag<<positionBits | min(position, maxSlotPosition)}); len(t.queue) == batchSize {
		t.flushGrants()
	}
}

func (t *grantTable) flushGrants() {
	if t.shards == nil && len(t.queue) > 0 {
		t.shards = make([]grantShard, 1<<grantShardBits)
	}
	// A separate loop lets the cache misses overlap.
	for _, grant := range t.queue {
		if slots := t.shards[grant.shardIndex].slots; len(slots) > 0 {
			t.prefetchSum += slots[getHomeIndex(grant.value>>positionBits, len(slots))]
		}
	}
	for _, grant := range t.queue {
		t.shards[grant.shardIndex].addGrant(grant.value, t.expectedGrantCount>>grantShardBits)
	}
	t.queue = t.queue[:0]
}

// GetGrantPosition returns the position of the latest grant that names device, in any study. It is 0
// if no grant does, or if all of the device's mandates had ended before the view's snapshot.
func (v *View) GetGrantPosition(device protocol.ID) uint64 {
	shardIndex, tag := hashDevice(device)
	v.mu.RLock()
	defer v.mu.RUnlock()
	if shards := v.current.grants.shards; shards != nil && shards[shardIndex].deviceCount > 0 {
		return *shards[shardIndex].findSlot(tag) & maxSlotPosition
	}
	return 0
}
