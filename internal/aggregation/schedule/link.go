package schedule

import (
	"cmp"
	"math"
	"time"
)

const (
	// A link is congested if the fastest of minRoundTripCount connections is maxQueueingDelay slower than the
	// usual median. The devices' own links differ widely, but only a queue that they share delays all of them.
	minRoundTripCount = 20
	maxQueueingDelay  = 10 * time.Millisecond
	// Some links drop packets without a long queue. They are congested if the part of the handshakes
	// with a retransmission exceeds lossFactor times the usual part by minLossFraction.
	lossFactor, minLossFraction = 4, 0.04
	// The usual median follows a lower sample quickly, and a higher one slowly.
	baseFallGain, baseRiseGain = 0.5, 0.005
	// Clients count as nearby after minNearbyCount consecutive low medians. A mix of nearby and distant ones has a few by chance.
	minNearbyCount = 12

	// engageCount consecutive findings of congestion start the limit, so that neither a burst nor chance reduces a cohort.
	engageCount, severeEngageCount = 3, 2
	// The limit's relative change per second is -(decreaseRate + decreaseGain*t) after t seconds of congestion.
	// Without congestion it is increaseRate, plus increaseGain*t after probeDelay plus t seconds at the limit.
	// The limit then stays within a tenth of a constant capacity, and triples within 15 s.
	decreaseRate, decreaseGain = 0.06, 0.15
	increaseRate, increaseGain = 0.025, 0.06
	probeDelay                 = 5 * time.Second
	// A long congestion lowers the limit too far. It returns at recoveryRate to recoveryFraction of its earlier value.
	recoveryRate, recoveryFraction = 0.15, 0.6
	onsetDecay                     = 0.9
	// drainFraction of the limit applies during congestion, which empties the queue without lowering the limit as much.
	drainFraction = 0.8
	// A queue above severeDelay stops downloads. A full one would make the view stale, and every refused upload would be sent again.
	severeDelay = 50 * time.Millisecond
	// minDownloadFraction of the limit is left for models, so that refusals cannot displace all selections.
	minDownloadFraction = 0.2
	// minHandshakeFraction of the limit is left for handshakes, however many uploads arrive.
	minHandshakeFraction = 0.2
	// handshakeDebtTime absorbs the variance of arrivals, so that only a lasting excess of handshakes is declined.
	handshakeDebtTime = 500 * time.Millisecond
	minBytesPerSecond = 100_000
	meanTime          = 4 * time.Second
	// burstTime of unused limit may be spent at once.
	burstTime = 100 * time.Millisecond
	// maxDebtTime of the limit may be spent in advance on devices that have finished their handshakes.
	maxDebtTime = 150 * time.Millisecond
)

// congestionDetector decides from connections' round trips whether their shared link has a queue.
type congestionDetector struct {
	// delayedCount is the number of consecutive decisions that found a delay or losses. congestedCount
	// is the same if the evidence shows a queue, and 0 if the devices may only be more distant.
	delayedCount, congestedCount int
	evidence                     queueEvidence
	// nearbyCount is the number of consecutive low medians, and stays at minNearbyCount while baseMedian is low.
	nearbyCount int
	baseLoss    float64
	baseMedian  time.Duration
	// queueingDelay is that of the latest decision, or of a faster connection since.
	queueingDelay time.Duration
	// pending accumulates samples until they suffice for a decision.
	pending Sample
}

func (d *congestionDetector) addSample(sample Sample) {
	if d.evidence.age += sample.Interval; sample.RoundTripCount == 0 {
		d.delayedCount, d.congestedCount = 0, 0
		return
	}
	d.queueingDelay = min(d.queueingDelay, sample.MinRoundTrip-d.baseMedian)
	p := &d.pending
	if p.RoundTripCount == 0 || sample.MinRoundTrip < p.MinRoundTrip {
		p.MinRoundTrip = sample.MinRoundTrip
	}
	p.Interval += sample.Interval
	p.RoundTripCount += sample.RoundTripCount
	p.LossCount += sample.LossCount
	p.HeartbeatDelay = sample.HeartbeatDelay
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
	roundTrip, loss := p.MinRoundTrip, float64(p.LossCount)/float64(p.RoundTripCount)
	switch {
	case d.baseMedian >= maxQueueingDelay:
		d.nearbyCount, d.baseLoss = 0, cmp.Or(d.baseLoss, minLossFraction)
		d.baseLoss += baseRiseGain * (loss - d.baseLoss)
	case d.nearbyCount == minNearbyCount:
		// Nearby clients have no delays or losses of their own.
		roundTrip = p.MedianRoundTrip
	case p.MedianRoundTrip < maxQueueingDelay:
		d.nearbyCount++
	default:
		d.nearbyCount = 0
	}
	if d.delayedCount++; roundTrip <= d.baseMedian+maxQueueingDelay && loss <= lossFactor*d.baseLoss+minLossFraction {
		d.delayedCount = 0
	}
	if d.congestedCount = 0; d.delayedCount > 0 && d.evidence.addDecision(*p, d.baseLoss, d.delayedCount == 1) {
		d.congestedCount = d.delayedCount
	}
	d.queueingDelay, *p = p.MinRoundTrip-d.baseMedian, Sample{}
}

func (d *congestionDetector) isSevere() bool {
	return d.congestedCount > 0 && d.queueingDelay > severeDelay
}

// linkControl limits an aggregator's downloads and handshakes with token buckets, whose rates follow congestion. See journal/decisions/narrow-links.md.
type linkControl struct {
	congestionDetector
	downloads, handshakes tokenBucket
	limit                 Limit
	// rate bounds all traffic but declined handshakes in bytes per second, or is 0 for no limit.
	rate float64
	// usedRate is the recent traffic, meanRate that of the last seconds, and otherRate the part of usedRate that is not models.
	usedRate, meanRate, otherRate float64
	// requestRate is the part of otherRate that does not come with a handshake, mostly uploads.
	requestRate float64
	// onsetRate is the highest limit at the start of a congestion, less onsetDecay for each later one.
	onsetRate float64
	// congestedTime is the length of the current congestion.
	congestedTime time.Duration
	// probeTime is the time at the limit since the recovery from the last congestion.
	probeTime time.Duration
}

// addSample counts uploads when they arrive. Charging them at selection, seconds earlier, makes the limit oscillate.
func (l *linkControl) addSample(sample Sample, counts trafficCounts) {
	l.congestionDetector.addSample(sample)
	seconds := sample.Interval.Seconds()
	handshakeCount := max(sample.AcceptedCount-counts.declinedCount, 0)
	receivedBytes := max(sample.ReceivedBytes-int64(counts.declinedBytes), 0)
	otherRate := float64(receivedBytes+int64(handshakeCount*handshakeBytes+counts.checkInCount*replyBytes)) / seconds
	l.requestRate += (max(otherRate-float64(handshakeCount*connectionBytes)/seconds, 0) - l.requestRate) / 2
	l.otherRate += (otherRate - l.otherRate) / 2
	l.usedRate += (float64(counts.downloadBytes)/seconds + otherRate - l.usedRate) / 2
	l.meanRate += (l.usedRate - l.meanRate) * min(seconds/meanTime.Seconds(), 1)
	if l.congestedTime += sample.Interval; l.congestedCount == 0 {
		l.congestedTime = 0
	}
	if l.rate == 0 && (l.congestedCount >= engageCount || l.congestedCount >= severeEngageCount && l.isSevere()) {
		l.rate, l.meanRate, l.onsetRate = max(l.usedRate, minBytesPerSecond), l.usedRate, l.usedRate
		l.downloads.tokens, l.handshakes.tokens = 0, 0
	}
	if l.rate > 0 && l.congestedCount > 0 {
		l.limit.recordSaturation(max(min(l.meanRate, l.rate), minBytesPerSecond), sample.Interval)
		if l.probeTime = 0; l.congestedTime == sample.Interval {
			l.onsetRate = max(l.rate, l.onsetRate*onsetDecay)
		}
		// A limit below the traffic that it cannot stop would only take longer to rise again.
		l.rate = max(l.rate*math.Exp(-(decreaseRate+decreaseGain*min(l.congestedTime, meanTime).Seconds())*seconds), min(l.requestRate, l.rate), minBytesPerSecond)
		return
	}
	switch l.limit.recordSlack(sample.Interval); {
	case l.limit.Unsaturated > episodeGap:
		l.rate = 0
	case l.rate > 0 && l.usedRate > 0.9*l.rate:
		// The limit itself prevents congestion, so the time at the limit counts as saturated.
		l.limit.Saturated += sample.Interval
		l.rate *= math.Exp((increaseRate + increaseGain*max(l.probeTime-probeDelay, 0).Seconds()) * seconds)
		if l.rate < l.onsetRate*recoveryFraction {
			l.rate *= math.Exp(recoveryRate * seconds)
		} else {
			l.probeTime += sample.Interval
		}
	}
	if l.limit.Rate > 0 {
		l.limit.Rate = max(l.limit.Rate, l.meanRate)
	}
}

// hasTokens is true for any positive balance, so that a model of any size passes at the limit's average rate.
func (l *linkControl) hasTokens(nowMs int64, debtTime time.Duration) bool {
	rate := l.getCurrentRate()
	downloadRate := max(rate-l.otherRate, minDownloadFraction*rate)
	return l.downloads.refillTokens(downloadRate, nowMs, debtTime) && !l.isSevere() || l.rate == 0
}

// hasHandshakeTokens bounds the handshakes that end in a refusal, which can fill a link without any download.
func (l *linkControl) hasHandshakeTokens(nowMs int64) bool {
	rate := l.getCurrentRate()
	handshakeRate := max((1-minDownloadFraction)*rate-l.requestRate, minHandshakeFraction*rate)
	if l.isSevere() {
		handshakeRate = minHandshakeFraction * rate
	}
	// Connections without a token are never declined, and must not leave a debt that outlasts them.
	l.handshakes.tokens = max(l.handshakes.tokens, -2*handshakeRate*handshakeDebtTime.Seconds())
	return l.handshakes.refillTokens(handshakeRate, nowMs, handshakeDebtTime) || l.rate == 0
}

func (l *linkControl) getCurrentRate() float64 {
	if l.congestedCount > 0 {
		return drainFraction * l.rate
	}
	return l.rate
}
