package schedule

import (
	"math"
	"time"
)

const (
	// A round trip that rises minRiseCount more times after the first is a growing queue. One more rise may be a third group of devices.
	minRiseCount = 2
	// A round trip that stays the same without losses for stableDecisionCount decisions is the devices' own.
	stableDecisionCount = 6
	// A limited link can have too few handshakes for those decisions. The limit drains a queue within
	// maxDrainTime, so a longer delay also ends a conclusion whose evidence is older than maxEvidenceAge.
	maxDrainTime, maxEvidenceAge = 1500 * time.Millisecond, 5 * time.Second
)

// queueEvidence distinguishes a queue from the arrival of more distant devices, which also raises every
// round trip. The queue of an overloaded link grows until it drops packets. A distance does neither.
// A queue can fill within one sample and then drop few handshakes, but it still delays the heartbeats that share the link.
type queueEvidence struct {
	// hasQueue is the latest conclusion. It outlasts a delay, because at its limit a link has many short ones.
	hasQueue bool
	// age is the time since growth, losses or heartbeats last showed a queue, and delayTime the length of the current delay.
	age, delayTime time.Duration
	// reference is the decision at which the round trip last changed.
	reference              Sample
	riseCount, stableCount int
	// lossCount of the delay's handshakeCount recent handshakes had a retransmission.
	handshakeCount, lossCount float64
}

// addDecision takes the samples of a decision that found a delay, and returns hasQueue. isFirst is set at the start of the delay.
func (e *queueEvidence) addDecision(sample Sample, baseLoss float64, isFirst bool) bool {
	switch {
	case isFirst:
		*e = queueEvidence{hasQueue: e.hasQueue, age: e.age, reference: sample}
	case sample.MinRoundTrip > e.reference.MedianRoundTrip+maxQueueingDelay:
		e.reference, e.stableCount, e.riseCount = sample, 0, e.riseCount+1
		if e.riseCount >= minRiseCount {
			e.hasQueue, e.age = true, 0
		}
	case sample.MedianRoundTrip < e.reference.MinRoundTrip-maxQueueingDelay:
		e.reference, e.stableCount = sample, 0 // The queue drains.
	default:
		e.stableCount++
	}
	const decay = 1 - 1.0/stableDecisionCount
	e.handshakeCount, e.lossCount = decay*e.handshakeCount+float64(sample.RoundTripCount), decay*e.lossCount+float64(sample.LossCount)
	usualLossCount := baseLoss * e.handshakeCount
	hasLosses := sample.LossCount > 0 && e.lossCount > usualLossCount+3*math.Sqrt(usualLossCount+1)
	if hasLosses || sample.HeartbeatDelay > severeDelay {
		e.hasQueue, e.age, e.stableCount = true, 0, 0
	}
	e.delayTime += sample.Interval
	if e.hasQueue && e.age > maxEvidenceAge && e.delayTime > maxDrainTime || e.stableCount >= stableDecisionCount {
		e.hasQueue, e.riseCount = false, 0
	}
	return e.hasQueue
}
