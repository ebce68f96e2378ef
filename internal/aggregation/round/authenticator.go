package round

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// The first byte of a MAC's input names its kind and format version.
const (
	tokenFormat  = 1
	ticketFormat = 2
)

// authenticator computes tokens and tickets as truncated HMAC-SHA256.
type authenticator struct {
	// missedKeyEndTimeMs is the ledger time until which tickets may be issued with a key that keys lacks.
	missedKeyEndTimeMs atomic.Int64

	cluster protocol.ClusterID
	keys    atomic.Pointer[macKeys]
}

// macKeys holds pools of *macState. It is immutable.
type macKeys struct {
	current    *sync.Pool
	currentKey [32]byte
	// retired is ordered oldest first, and retiredPools has the same order.
	retired      []RetiredKey
	retiredPools []*sync.Pool
}

// macState is a keyed hash with its buffer, pooled because keying costs more than a MAC.
type macState struct {
	hash   hash.Hash
	buffer [64]byte
}

func newAuthenticator(key [32]byte, cluster protocol.ClusterID) *authenticator {
	a := &authenticator{cluster: cluster}
	a.setKeys(key, nil)
	return a
}

func newMACPool(key [32]byte) *sync.Pool {
	return &sync.Pool{New: func() any { return &macState{hash: hmac.New(sha256.New, key[:])} }}
}

func (a *authenticator) computeMAC(format byte, device protocol.ID, numbers ...uint64) protocol.MAC {
	return computePooledMAC(a.keys.Load().current, format, device, numbers...)
}

func computePooledMAC(states *sync.Pool, format byte, device protocol.ID, numbers ...uint64) protocol.MAC {
	state := states.Get().(*macState)
	defer states.Put(state)
	input := append(append(state.buffer[:0], format), device[:]...)
	for _, number := range numbers {
		input = binary.BigEndian.AppendUint64(input, number)
	}
	state.hash.Reset()
	state.hash.Write(input)
	return protocol.MAC(state.hash.Sum(state.buffer[:0]))
}

// computeToken returns the proof that a device once signed a check-in. It
// grants nothing: the view decides on every check-in what the device may do.
func (a *authenticator) computeToken(device protocol.ID) protocol.MAC {
	return a.computeMAC(tokenFormat, device)
}
