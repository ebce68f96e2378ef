package schedule

import "time"

// See journal/decisions/yielding.md.
const (
	// maxConsentDelay is the wait before a consent write's handler from which training yields.
	maxConsentDelay = 20 * time.Millisecond
	// Fewer devices shorten that wait only on shared cores above minContendedUtilization, or on a link that delays their handshakes too.
	minContendedUtilization = 0.75
	// delayedFactor multiplies the limit in each such sample, which more than halves it within a second.
	delayedFactor = 0.8
	// maxSharedUtilization leaves shared cores room for the first second of a storm.
	maxSharedUtilization = 0.85
	// In each sample the limit changes by utilizationGain times the utilization's distance from its target.
	utilizationGain = 0.5
	// minIncrease applies to a sample that needs no decrease.
	minIncrease = 0.02
	// minRatePerCore selections per second are training's minimum share, about a tenth of the machine.
	minRatePerCore = 200
	// Above lateConsentDelay on shared cores, that share is divided by lateShareDivisor. Each round still gets its guaranteed selections.
	lateConsentDelay = 250 * time.Millisecond
	lateShareDivisor = 10
	// plannedMeanTime keeps a short decrease out of the appointments of later rounds.
	plannedMeanTime = 10 * time.Second
)

// LedgerLoad is the state of the replicas that an aggregator may compete with.
type LedgerLoad struct {
	// Delay is the longest wait of consent writes for a core or a link. LocalDelay is that among the replicas on the aggregator's cores.
	Delay, LocalDelay time.Duration
	// Utilization is that of the aggregator's CoreCount cores, or 0 if no replica uses any.
	Utilization float64
	CoreCount   int
	// HasLocalDevices is set if Utilization includes the devices, so that it says nothing about the servers' headroom.
	HasLocalDevices bool
}

// yieldControl limits an aggregator's selections so that consent writes go first. A lower
// process priority does not suffice, because the kernel spends much of the cost on packets.
type yieldControl struct {
	// The bucket's unit is that of getCPUCost.
	tokenBucket
	limit Limit
	// rate is 0 for no limit. usedRate is the recent throughput, and meanRate that of plannedMeanTime.
	rate, usedRate, meanRate float64
	utilization              float64
	hasDeclined              bool
}

func (y *yieldControl) addSample(load LedgerLoad, hasLinkQueue bool, cost float64, interval time.Duration) {
	y.usedRate += (cost/interval.Seconds() - y.usedRate) / 2
	y.meanRate += (y.usedRate - y.meanRate) * min(interval.Seconds()/plannedMeanTime.Seconds(), 1)
	y.utilization += (load.Utilization - y.utilization) / 2
	minRate := float64(minRatePerCore * max(load.CoreCount, 1))
	lowestRate := minRate
	if load.LocalDelay > lateConsentDelay && load.Utilization > minContendedUtilization {
		lowestRate /= lateShareDivisor
	}
	if factor := y.chooseFactor(load, hasLinkQueue); factor >= 1 {
		if y.rate *= factor; y.rate > 2*max(y.usedRate, minRate) {
			y.rate = 0
		} else if y.rate > 0 {
			y.rate = max(y.rate, lowestRate)
		}
	} else if y.rate > 0 {
		y.rate = max(factor*min(y.rate, y.usedRate), lowestRate)
	} else if y.usedRate > lowestRate {
		y.rate, y.meanRate, y.tokens = max(factor*y.usedRate, lowestRate), max(y.meanRate, y.usedRate), 0
	}
	if y.hasDeclined {
		y.limit.recordSaturation(max(y.meanRate, minRate), interval)
	} else if y.limit.recordSlack(interval); y.limit.Rate > 0 {
		y.limit.Rate = max(y.limit.Rate, y.meanRate)
	}
	y.hasDeclined = false
}

func (y *yieldControl) chooseFactor(load LedgerLoad, hasLinkQueue bool) float64 {
	change := utilizationGain * (maxSharedUtilization - y.utilization)
	switch {
	case load.LocalDelay > maxConsentDelay && load.Utilization > minContendedUtilization, load.Delay > maxConsentDelay && hasLinkQueue:
		return delayedFactor
	case change < 0 && !load.HasLocalDevices:
		return 1 + change
	}
	return 1 + max(change, minIncrease)
}

func (y *yieldControl) hasTokens(nowMs int64, debtTime time.Duration) bool {
	hasTokens := y.refillTokens(y.rate, nowMs, debtTime) || y.rate == 0
	y.hasDeclined = y.hasDeclined || !hasTokens
	return hasTokens
}

type tokenBucket struct {
	tokens       float64
	refillTimeMs int64
}

// refillTokens reports whether the balance is above the debt that rate repays in debtTime.
func (b *tokenBucket) refillTokens(rate float64, nowMs int64, debtTime time.Duration) bool {
	if nowMs > b.refillTimeMs {
		b.tokens, b.refillTimeMs = min(b.tokens+rate*float64(nowMs-b.refillTimeMs)/1000, rate*burstTime.Seconds()), nowMs
	}
	return b.tokens > -rate*debtTime.Seconds()
}
