package schedule

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Key is the pseudorandom function that orders devices. It is safe for concurrent use.
type Key struct{ block cipher.Block }

// NewKey returns the function with the given secret.
func NewKey(secret [32]byte) Key {
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		panic(fmt.Sprintf("AES with a key of 32 bytes: %v", err))
	}
	return Key{block}
}

// NewBenchmarkKey returns the key of a benchmark cluster, which is public.
func NewBenchmarkKey(cluster protocol.ClusterID) Key { return NewKey(sha256.Sum256(cluster[:])) }

// Draw holds a device's pseudorandom numbers, which are equal in all of its studies.
type Draw struct {
	// Phase determines the rounds that invite the device.
	Phase uint64
	// Server selects the aggregator. It is uniform in [0, 1).
	Server float64
	// Index replaces the patient's index for a device without a mandate.
	Index uint32
}

// ComputeDraw returns the draw of a device.
func (k Key) ComputeDraw(device protocol.ID) Draw {
	k.block.Encrypt(device[:], device[:])
	return Draw{binary.BigEndian.Uint64(device[:]), float64(binary.BigEndian.Uint32(device[8:])) / (1 << 32), binary.BigEndian.Uint32(device[12:])}
}
