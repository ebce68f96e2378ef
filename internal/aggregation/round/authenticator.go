package round

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// The first byte of a MAC's input names its kind and format version.
const (
	tokenFormat  = 1
	ticketFormat = 2
	proofFormat  = 3
)

// authenticator computes tokens, tickets and the proofs of appointments as truncated HMAC-SHA256.
type authenticator struct {
	cluster protocol.ClusterID
	states  sync.Pool
}

// macState is a keyed hash with its buffer, pooled because keying costs more than a MAC.
type macState struct {
	hash   hash.Hash
	buffer [64]byte
}

func newAuthenticator(key [32]byte, cluster protocol.ClusterID) *authenticator {
	return &authenticator{cluster, sync.Pool{New: func() any { return &macState{hash: hmac.New(sha256.New, key[:])} }}}
}

func (a *authenticator) computeMAC(format byte, device protocol.ID, numbers ...uint64) protocol.MAC {
	state := a.states.Get().(*macState)
	defer a.states.Put(state)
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
	return a.computeMAC(ticketFormat, device, uint64(study), round, uint64(mandate))
}
