package view

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// A device reads its mandates every 6 hours anyway, so the view keeps only the grants of the latest
// half a million to a million devices. Shards bound the time for which a pruning holds the view's lock.
const grantShardCount, maxGrantShardSize = 256, 4096

// recentGrants maps the prefix of a device's fingerprint to the position of the latest grant that names it.
type recentGrants [grantShardCount]map[uint64]uint64

func (g *recentGrants) addGrant(device protocol.ID, position uint64) {
	key := binary.BigEndian.Uint64(device[:])
	shard := &g[key%grantShardCount]
	if *shard == nil {
		*shard = make(map[uint64]uint64)
	}
	if (*shard)[key] = max((*shard)[key], position); len(*shard) == maxGrantShardSize {
		median := slices.Sorted(maps.Values(*shard))[maxGrantShardSize/2]
		maps.DeleteFunc(*shard, func(_, position uint64) bool { return position <= median })
	}
}

// GetGrantPosition returns the position of the latest grant that names device, in any study, or 0 if that is not recent.
func (v *View) GetGrantPosition(device protocol.ID) uint64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	key := binary.BigEndian.Uint64(device[:])
	return v.current.grants[key%grantShardCount][key]
}
