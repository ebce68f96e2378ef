package plan

import (
	"math/bits"
	"math/rand/v2"
)

// stream separates the draws for different purposes.
type stream uint64

const (
	streamEnrollment stream = iota + 1
	streamGrantee
	streamArrival
	streamCohort
	streamCheckInTime
	streamBehavior
	streamEventChoices
	streamTrainingData
	streamLink
)

// mixBits is the SplitMix64 output function.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (p *Plan) hashKeys(s stream, keys ...uint64) uint64 {
	hash := mixBits(mixBits(uint64(p.Workload.Seed)) ^ uint64(s))
	for _, key := range keys {
		hash = mixBits(hash ^ key)
	}
	return hash
}

func (p *Plan) newRandom(s stream, keys ...uint64) *rand.Rand {
	hash := p.hashKeys(s, keys...)
	return rand.New(rand.NewPCG(hash, mixBits(hash)))
}

// NewEventRandom returns the source of the draws that depend on the shard's
// state at arrival time, such as the selected patient.
func (p *Plan) NewEventRandom(eventIndex int) *rand.Rand {
	return p.newRandom(streamEventChoices, uint64(eventIndex), uint64(p.Shard.Index))
}

// permuteIndex maps index through the pseudorandom permutation of [0, size)
// that key selects: a Feistel network with cycle walking.
func permuteIndex(index, size, key uint64) uint64 {
	const roundCount = 8
	halfBits := max(2, (bits.Len64(size-1)+1)/2)
	mask := uint64(1)<<halfBits - 1
	for {
		left, right := index>>halfBits, index&mask
		for round := range uint64(roundCount) {
			left, right = right, left^mixBits(key^(round<<32|right))&mask
		}
		if index = left<<halfBits | right; index < size {
			return index
		}
	}
}
