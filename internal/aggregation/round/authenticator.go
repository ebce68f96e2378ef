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
	tokenFormat          = 1
	ticketFormat         = 2
	proofFormat          = 3
	proofKeystreamFormat = 4
)

// authenticator computes tokens, tickets and the proofs of appointments as truncated HMAC-SHA256.
type authenticator struct {
	cluster protocol.ClusterID
	keys    atomic.Pointer[macKeys]
}

// macKeys holds pools of *macState. It is immutable.
type macKeys struct {
	current *sync.Pool
	// previous still computes the tickets of the round that each study had at the last rotation. A forged
	// ticket skips only the selection: its upload needs a covering mandate and the device's signature.
	previous       *sync.Pool
	previousRounds map[uint32]uint64
}

// macState is a keyed hash with its buffer, pooled because keying costs more than a MAC.
type macState struct {
	hash   hash.Hash
	buffer [64]byte
}

func newAuthenticator(key [32]byte, cluster protocol.ClusterID) *authenticator {
	a := &authenticator{cluster: cluster}
	a.keys.Store(&macKeys{current: newMACPool(key)})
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

// computeTicket returns the proof that a device was selected for a round under a mandate.
func (a *authenticator) computeTicket(device protocol.ID, study uint32, round uint64, mandate uint32) protocol.MAC {
	keys := a.keys.Load()
	states := keys.current
	if previousRound, exists := keys.previousRounds[study]; exists && round == previousRound {
		states = keys.previous
	}
	return computePooledMAC(states, ticketFormat, device, uint64(study), round, uint64(mandate))
}
