package ledger

import (
	"sync"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// keyTable holds each patient's current public key, so that verifying a
// signature reads no row. It has its own lock, because ApplyEntry must not wait for
// the many goroutines that verify. It has no pointers per patient.
type keyTable struct {
	mutex  sync.RWMutex
	shards [shardCount]keyShard
}

type keyShard struct {
	locations map[protocol.PatientID]keyLocation
	// chunks hold the keys, each after a byte with its size. They are append-only.
	chunks [][]byte
}

type keyLocation struct {
	generation, chunk, offset uint32
}

const keyChunkBytes = 4 << 10

func (t *keyTable) setKey(patient protocol.PatientID, generation uint32, publicKey []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shard := &t.shards[getShardIndex(patient)]
	shard.locations[patient] = shard.appendKey(generation, publicKey)
}

func (t *keyShard) appendKey(generation uint32, publicKey []byte) keyLocation {
	last := len(t.chunks) - 1
	if last < 0 || len(t.chunks[last])+1+len(publicKey) > keyChunkBytes {
		t.chunks, last = append(t.chunks, make([]byte, 0, keyChunkBytes)), last+1
	}
	location := keyLocation{generation, uint32(last), uint32(len(t.chunks[last]))}
	t.chunks[last] = append(append(t.chunks[last], byte(len(publicKey))), publicKey...)
	return location
}

// getCurrentKey returns generation 0 for an unknown patient. The key must not be modified.
func (t *keyTable) getCurrentKey(patient protocol.PatientID) (publicKey protocol.PublicKey, generation uint32) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	shard := &t.shards[getShardIndex(patient)]
	location, found := shard.locations[patient]
	if !found {
		return nil, 0
	}
	entry := shard.chunks[location.chunk][location.offset:]
	return entry[1 : 1+entry[0] : 1+entry[0]], location.generation
}
