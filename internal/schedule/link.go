package schedule

import (
	"math"
	"time"
)

const (
	// A link is congested if the fastest of minRoundTripCount connections is maxQueueingDelay slower than the
	// usual median. The devices' own links differ widely, but only a queue that they share delays all of them.
	minRoundTripCount = 20
	maxQueueingDelay  = 10 * time.Millisecond
	// The usual median follows a lower sample quickly, and a higher one slowly.
	baseFallGain, baseRiseGain = 0.5, 0.005

	// engageTime of uninterrupted congestion starts the limit, so that a burst reduces no cohort.
	engageTime = 750 * time.Millisecond
	// The limit's relative change per second is -(decreaseRate + decreaseGain*t) after t seconds of congestion,
	// and increaseRate + increaseGain*t*t after t seconds without. It stays near a constant capacity, and triples in 12 s.
	decreaseRate, decreaseGain = 0.12, 0.15
	increaseRate, increaseGain = 0.01, 0.002
	minBytesPerSecond          = 100_000
	meanTime                   = 4 * time.Second
	// burstTime of unused limit may be spent at once.
	burstTime = 100 * time.Millisecond
	// Connections are dropped once refusals alone exceed the limit by connectionLimitFactor. That is the last
	// resort: a refused device stays away until its appointment, but a dropped one retries.
	connectionLimitFactor = 1.5
)

// congestionDetector decides from connections' round trips whether their shared link has a queue.
type congestionDetector struct {
	isCongested bool
	baseMedian  time.Duration
	// pending accumulates samples until they suffice for a decision.
	pending Sample
}

func (d *congestionDetector) addSample(sample Sample) {
	if sample.RoundTripCount == 0 {
		d.isCongested = false
		return
	}
	p := &d.pending
	if p.RoundTripCount == 0 || sample.MinRoundTrip < p.MinRoundTrip {
		p.MinRoundTrip = sample.MinRoundTrip
	}
	p.RoundTripCount += sample.RoundTripCount
	p.MedianRoundTrip += (sample.MedianRoundTrip - p.MedianRoundTrip) * time.Duration(sample.RoundTripCount) / time.Duration(p.RoundTripCount)
	if p.RoundTripCount < minRoundTripCount {
		return
	}
	gain := baseRiseGain
	if d.baseMedian == 0 {
		gain = 1
	} else if p.MedianRoundTrip < d.baseMedian {
		gain = baseFallGain
	}
	d.baseMedian += time.Duration(gain * float64(p.MedianRoundTrip-d.baseMedian))
	d.isCongested = p.MinRoundTrip > d.baseMedian+maxQueueingDelay
	*p = Sample{}
}

// linkControl limits an aggregator's traffic with a token bucket, whose rate follows congestion.
type linkControl struct {
	congestionDetector
	limit Limit
	// rate is in bytes per second, or 0 for no limit.
	rate, tokens float64
	refillTimeMs int64
	// usedRate is the recent traffic, meanRate that of the last seconds, and uploadRate the part of usedRate that cannot be refused.
	usedRate, meanRate, uploadRate float64
	// congestedTime is the length of the current congestion.
	congestedTime time.Duration
}

// addSample counts uploads when they arrive. Charging them at selection, seconds earlier, makes the limit oscillate.
func (l *linkControl) addSample(sample Sample, chargedBytes int) {
	l.congestionDetector.addSample(sample)
	seconds := sample.Interval.Seconds()
	uploadRate := float64(max(sample.ReceivedBytes-int64(sample.AcceptedCount)*requestBytes, 0)) / seconds
	l.uploadRate += (uploadRate - l.uploadRate) / 2
	l.usedRate += (float64(chargedBytes)/seconds + uploadRate - l.usedRate) / 2
	l.meanRate += (l.usedRate - l.meanRate) * min(seconds/meanTime.Seconds(), 1)
	if l.congestedTime += sample.Interval; !l.isCongested {
		l.congestedTime = 0
	}
	if l.rate == 0 && l.congestedTime >= engageTime {
		l.rate, l.meanRate, l.tokens = max(l.usedRate, minBytesPerSecond), l.usedRate, 0
	}
	if l.rate > 0 && l.isCongested {
		l.limit.recordSaturation(max(min(l.meanRate, l.rate), minBytesPerSecond), sample.Interval)
		l.rate = max(l.rate*math.Exp(-(decreaseRate+decreaseGain*min(l.congestedTime.Seconds(), 3))*seconds), minBytesPerSecond)
		return
	}
	switch l.limit.Unsaturated += sample.Interval; {
	case l.limit.Unsaturated > episodeGap:
		l.rate = 0
	case l.usedRate < l.rate*0.9:
		// A limit that is not reached shows nothing about a higher one.
	default:
		l.rate *= math.Exp((increaseRate + increaseGain*math.Pow(l.limit.Unsaturated.Seconds(), 2)) * seconds)
	}
	if l.limit.Rate > 0 {
		l.limit.Rate = max(l.limit.Rate, l.meanRate)
	}
}

// chargeConnection adds no debt beyond one burst, or a flood of refusals would stop all later transfers.
func (l *linkControl) chargeConnection(byteCount float64) {
	if l.tokens > -l.rate*burstTime.Seconds() {
		l.tokens -= byteCount
	}
}

// hasTokens is true for any positive balance, so that a model of any size passes at the limit's average rate.
func (l *linkControl) hasTokens(nowMs int64) bool {
	if nowMs > l.refillTimeMs {
		l.tokens = min(l.tokens+max(l.rate-l.uploadRate, 0)*float64(nowMs-l.refillTimeMs)/1000, l.rate*burstTime.Seconds())
		l.refillTimeMs = nowMs
	}
	return l.rate == 0 || l.tokens > 0
}
