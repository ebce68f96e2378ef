package schedule

import (
	"slices"
	"sync"
	"time"
)

// Costs of serving devices. The CPU's unit is one selection of a small model, with its upload.
const (
	refusalCPUCost  = 0.55
	bytesPerCPUCost = 400_000
	// connectionBytes is the traffic of a TLS connection with one short request.
	connectionBytes = 3000
	// handshakeBytes and replyBytes are the parts of that which an aggregator sends, and all packet headers.
	handshakeBytes, replyBytes = 1400, 700
)

const (
	// saturatedInputDelay is the busy period from which the CPU counts as saturated. A busy
	// aggregator that still serves every device has many that exceed busyInputDelay.
	busyInputDelay, saturatedInputDelay = 200 * time.Millisecond, time.Second
	// The CPU's capacity derives from the throughput in the last cpuRateCount periods of cpuRatePeriod.
	cpuRatePeriod = time.Second
	cpuRateCount  = 8
	// episodeGap without saturation ends an episode.
	episodeGap = 30 * time.Second
	// Time without saturation, divided by slackDivisor, cancels saturated time, so that rare bursts do not add up.
	slackDivisor = 4
	// An interval above maxSaturatedInterval is a pause of the process.
	maxSaturatedInterval = 500 * time.Millisecond
	maxSaturatedTime     = time.Hour
)

// Sample is one interval of an aggregator's device traffic.
type Sample struct {
	Interval time.Duration
	// InputDelay is the longest period in which input waited for a core.
	InputDelay                       time.Duration
	AcceptedCount, AcceptQueueLength int
	ReceivedBytes                    int64
	// RoundTripCount new connections gave the remaining fields, each with the shortest round trip of its handshake.
	RoundTripCount                int
	MinRoundTrip, MedianRoundTrip time.Duration
	// LossCount of those handshakes had a retransmission.
	LossCount int
	// HeartbeatDelay is how much longer than usual the aggregator's heartbeats to the ledger take.
	HeartbeatDelay time.Duration
	Ledger         LedgerLoad
}

// Limit is the throughput of a resource when it was last saturated. The zero Limit was never saturated.
type Limit struct {
	// Rate is in the resource's units per second.
	Rate float64
	// Saturated is the recent saturated time, and Unsaturated the time since the last saturation.
	Saturated, Unsaturated time.Duration
}

// IsRecent reports whether the latest episode of saturation continues.
func (l *Limit) IsRecent() bool { return l.Rate > 0 && l.Unsaturated <= episodeGap }

func (l *Limit) recordSaturation(rate float64, interval time.Duration) {
	*l = Limit{Rate: rate, Saturated: min(l.Saturated+min(interval, maxSaturatedInterval), maxSaturatedTime)}
}

func (l *Limit) recordSlack(interval time.Duration) {
	l.Saturated, l.Unsaturated = max(l.Saturated-interval/slackDivisor, 0), l.Unsaturated+interval
}

// trafficCounts are those since the last sample.
type trafficCounts struct {
	checkInCount, selectedCount, declinedCount  int
	downloadBytes, transferBytes, declinedBytes int
}

// Meter measures the capacity of one aggregator's CPU and link. It is safe for concurrent use.
//
// A saturated CPU sheds load by itself, because connections wait in the kernel.
// A saturated link delays revocations too, as do cores that a replica shares, so the Meter also limits selections.
type Meter struct {
	mu sync.Mutex
	trafficCounts

	cpu        Limit
	cpuCost    float64
	cpuElapsed time.Duration
	cpuRates   [cpuRateCount]float64

	link  linkControl
	yield yieldControl
}

// RecordCheckIn counts a check-in, whatever its outcome.
func (m *Meter) RecordCheckIn() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.checkInCount++
}

// RecordHandshake counts a connection whose ClientHello had helloBytes.
func (m *Meter) RecordHandshake(helloBytes int, isDeclined bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isDeclined {
		m.declinedCount++
		m.declinedBytes += helloBytes
	} else {
		m.link.handshakes.tokens -= connectionBytes
	}
}

// HasHandshakeCapacity reports whether the link and the replicas have room for a handshake that may yield only a new appointment.
func (m *Meter) HasHandshakeCapacity(nowMs int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.link.hasHandshakeTokens(nowMs) && m.yield.hasTokens(nowMs, 0)
}

// AdmitsHandshake reports whether the link and the replicas have room for another selection at nowMs.
func (m *Meter) AdmitsHandshake(nowMs int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.link.hasHandshakeTokens(nowMs) && m.link.hasTokens(nowMs, 0) && m.yield.hasTokens(nowMs, 0)
}

// HasLinkCapacity is AdmitsHandshake for a device whose handshake is already paid for, which has priority.
func (m *Meter) HasLinkCapacity(nowMs int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.link.hasTokens(nowMs, maxDebtTime) && m.yield.hasTokens(nowMs, maxDebtTime)
}

// ReleaseStaleLinkLimit ends the link's limit if there was no congestion for probeDelay. The next congestion starts a new one.
func (m *Meter) ReleaseStaleLinkLimit() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.link.limit.Unsaturated >= probeDelay {
		m.link.rate = 0
	}
}

// IsLinkLimited reports whether the link has a limit, and the CPU has none.
func (m *Meter) IsLinkLimited() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.isLinkLimitedLocked()
}

func (m *Meter) isLinkLimitedLocked() bool {
	return m.link.rate > 0 && m.cpu.Saturated < minSaturatedTime
}

// HasSpareLinkCapacity reports whether a connected device may be selected beyond the planned capacity, which is only an estimate.
// That requires IsLinkLimited. It allows no debt, so that the planned selections of other studies go first.
func (m *Meter) HasSpareLinkCapacity(nowMs int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.isLinkLimitedLocked() && m.link.hasTokens(nowMs, 0)
}

// RecordSelection counts a selection with its download, and the upload that will follow.
func (m *Meter) RecordSelection(downloadBytes, updateBytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.selectedCount++
	m.downloadBytes += downloadBytes
	m.transferBytes += downloadBytes + updateBytes
	m.yield.tokens -= getCPUCost(1, downloadBytes+updateBytes)
	m.link.downloads.tokens -= float64(downloadBytes)
}

// AddSample ends an interval.
func (m *Meter) AddSample(sample Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// A refusal on an open connection costs next to nothing.
	refusedConnectionCount := max(min(m.checkInCount, sample.AcceptedCount)-m.selectedCount, 0)
	m.cpuCost += getCPUCost(m.selectedCount, m.transferBytes) + refusalCPUCost*float64(refusedConnectionCount)
	if m.cpuElapsed += sample.Interval; m.cpuElapsed >= cpuRatePeriod {
		copy(m.cpuRates[1:], m.cpuRates[:])
		m.cpuRates[0], m.cpuCost, m.cpuElapsed = m.cpuCost/m.cpuElapsed.Seconds(), 0, 0
	}
	isQueueLong := sample.AcceptQueueLength > sample.AcceptedCount
	if rate := m.estimateCPURate(sample.InputDelay); rate > 0 && (sample.InputDelay >= saturatedInputDelay || isQueueLong) {
		m.cpu.recordSaturation(rate, sample.Interval)
	} else {
		m.cpu.recordSlack(sample.Interval)
	}
	if 2*sample.AcceptQueueLength > sample.AcceptedCount && sample.InputDelay >= busyInputDelay {
		sample.LossCount = 0 // A full listen queue drops packets too.
	}
	m.link.addSample(sample, m.trafficCounts)
	m.yield.addSample(sample.Ledger, m.link.delayedCount > 0, getCPUCost(m.selectedCount, m.transferBytes), sample.Interval)
	m.trafficCounts = trafficCounts{}
}

// estimateCPURate returns the mean throughput if input has waited throughout several periods, and otherwise
// the highest throughput of all periods: a short stall lowers the throughput, but does not show the capacity.
func (m *Meter) estimateCPURate(inputDelay time.Duration) (rate float64) {
	const minPeriodCount = 3
	periodCount := min(int(inputDelay/cpuRatePeriod)-1, cpuRateCount)
	if periodCount < minPeriodCount {
		return slices.Max(m.cpuRates[:])
	}
	for _, periodRate := range m.cpuRates[:periodCount] {
		rate += periodRate / float64(periodCount)
	}
	return rate
}

func getCPUCost(selectedCount, transferBytes int) float64 {
	return float64(selectedCount) + float64(transferBytes)/bytesPerCPUCost
}

// GetLimits returns what the aggregator reports to the others.
func (m *Meter) GetLimits() (cpu, link Limit) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.yield.limit.Saturated > m.cpu.Saturated {
		return m.yield.limit, m.link.limit
	}
	return m.cpu, m.link.limit
}
