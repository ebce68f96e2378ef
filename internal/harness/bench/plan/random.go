package plan

import "math/rand/v2"

// stream separates the draws for different purposes.
type stream uint64

const (
	streamEnrollment stream = iota + 1
	streamGrantee
	streamArrival
	streamLink
	streamFloorTurn
	streamBehavior
	streamEventChoices
	streamTrainingData
	streamReadPhase
	streamSite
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
