package statemachine

import (
	"hash/maphash"
	"iter"
	"sync"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// shardCount divides the per-patient tables by the first byte of the patient ID. A shard
// is a key range, so shards load in parallel, and a hash table's growth delays ApplyEntry less.
const shardCount = 256

func getShardIndex(patient protocol.PatientID) byte { return patient[0] }

// keyTable holds each patient's record and current public key, so that verifying a
// signature reads no row. It has its own lock, because ApplyEntry must not wait for
// the many goroutines that verify. A writer holds both mutex and store.tableMutex,
// and a reader holds either. See journal/decisions/replica-memory.md.
type keyTable struct {
	mutex  sync.RWMutex
	shards [shardCount]keyShard
}

type keyShard struct {
	records pagedArray[patientRecord]
	// slots is a hash table of indexes into records, with linear probing. It is at most half full.
	slots []uint32
	// chunks hold the keys, each after a byte with its size. They are append-only.
	chunks [][]byte
}

// patientRecord has no pointers for the garbage collector to scan.
type patientRecord struct {
	id  protocol.PatientID
	key keyLocation
	// firstLink belongs to patientTable, so only store.tableMutex guards it.
	firstLink uint32
}

type keyLocation struct {
	generation, chunk, offset uint32
}

const keyChunkBytes = 4 << 10

// slotSeed is random, because devices choose their patient IDs.
var slotSeed = maphash.MakeSeed()

// findSlot returns the patient's slot, or the empty slot that the patient would get.
func (t *keyShard) findSlot(patient protocol.PatientID) *uint32 {
	for i := maphash.Comparable(slotSeed, patient); ; i++ {
		if slot := &t.slots[i%uint64(len(t.slots))]; *slot == 0 || t.records.getElement(*slot).id == patient {
			return slot
		}
	}
}

// findRecord returns nil for an unknown patient.
func (t *keyShard) findRecord(patient protocol.PatientID) *patientRecord {
	if len(t.slots) > 0 {
		if index := *t.findSlot(patient); index != 0 {
			return t.records.getElement(index)
		}
	}
	return nil
}

// rebuildSlots indexes all records in a table that is one third full.
func (t *keyShard) rebuildSlots() {
	t.slots = make([]uint32, 3*int(t.records.length))
	for index := uint32(1); index <= t.records.length; index++ {
		*t.findSlot(t.records.getElement(index).id) = index
	}
}

func (t *keyTable) setKey(patient protocol.PatientID, generation uint32, publicKey []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shard := &t.shards[getShardIndex(patient)]
	location := shard.appendKey(generation, publicKey)
	if record := shard.findRecord(patient); record != nil {
		record.key = location
		return
	}
	if index := shard.records.appendElement(patientRecord{id: patient, key: location}); 2*int(index) > len(shard.slots) {
		shard.rebuildSlots()
	} else {
		*shard.findSlot(patient) = index
	}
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
	record := shard.findRecord(patient)
	if record == nil {
		return nil, 0
	}
	entry := shard.chunks[record.key.chunk][record.key.offset:]
	return entry[1 : 1+entry[0] : 1+entry[0]], record.key.generation
}

// iteratePatients requires store.tableMutex. The order differs between replicas.
func (t *keyTable) iteratePatients() iter.Seq[protocol.PatientID] {
	return func(yield func(protocol.PatientID) bool) {
		for shard := range t.shards {
			records := &t.shards[shard].records
			for index := uint32(1); index <= records.length; index++ {
				if !yield(records.getElement(index).id) {
					return
				}
			}
		}
	}
}
