package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedMachine has 4 cores. Its aggregator is offered 2,000 devices per second, which need half of them.
type simulatedMachine struct {
	Meter
	nowMs            int64
	otherUtilization float64
	load             LedgerLoad
}

// offerLoad returns the fraction of the devices that were selected.
func (m *simulatedMachine) offerLoad(duration time.Duration) (fraction float64) {
	const offeredCount = 500
	for range duration / sampleInterval {
		selectedCount := 0.0
		for i := range int64(offeredCount) {
			if m.nowMs += i % 2; m.AdmitsHandshake(m.nowMs) {
				m.RecordSelection(0, 0)
				selectedCount++
			}
		}
		m.load.CoreCount, m.load.Utilization = 4, min(m.otherUtilization+selectedCount/offeredCount/2, 1)
		m.AddSample(Sample{Interval: sampleInterval, Ledger: m.load})
		fraction += selectedCount / offeredCount / float64(duration/sampleInterval)
	}
	return fraction
}

func TestDelayedConsentWritesHalveSelectionsWithinASecond(t *testing.T) {
	m := &simulatedMachine{otherUtilization: 0.6, load: LedgerLoad{HasLocalDevices: true}}
	require.InDelta(t, 1, m.offerLoad(10*time.Second), 1e-9)
	m.load.LocalDelay = 2 * maxConsentDelay
	m.offerLoad(time.Second)
	require.Less(t, m.offerLoad(sampleInterval), 0.5)
	require.InDelta(t, 0.4, m.offerLoad(time.Minute), 0.01, "training keeps its minimum share")
	cpu, _ := m.GetLimits()
	require.InDelta(t, 4*minRatePerCore, cpu.Rate, 10)

	m.otherUtilization, m.load.LocalDelay = 0.2, 0
	m.offerLoad(3 * time.Second)
	require.InDelta(t, 1, m.offerLoad(10*time.Second), 1e-9)
	require.Zero(t, m.yield.rate)
}

func TestAggregatorLeavesHeadroomOnSharedCores(t *testing.T) {
	m := &simulatedMachine{otherUtilization: 0.3}
	require.InDelta(t, 1, m.offerLoad(time.Minute), 1e-9)
	m.otherUtilization = 0.5
	m.offerLoad(10 * time.Second)
	require.InDelta(t, maxSharedUtilization, m.otherUtilization+m.offerLoad(time.Minute)/2, 0.02)
}

func TestDelayThatTrainingDoesNotCauseReducesNoSelections(t *testing.T) {
	for name, m := range map[string]*simulatedMachine{
		"idle cores":      {load: LedgerLoad{Delay: time.Second, LocalDelay: time.Second}},
		"another machine": {otherUtilization: 0.3, load: LedgerLoad{Delay: time.Second}},
	} {
		require.InDelta(t, 1, m.offerLoad(time.Minute), 1e-9, name)
	}
}

func TestAggregatorYieldsToARemoteReplicaOnACongestedLink(t *testing.T) {
	var y yieldControl
	for range 8 {
		y.addSample(LedgerLoad{}, true, 500, sampleInterval)
	}
	require.Zero(t, y.rate)
	y.addSample(LedgerLoad{Delay: 2 * maxConsentDelay}, true, 500, sampleInterval)
	require.InDelta(t, delayedFactor*2000, y.rate, 10)
}

func TestLateConsentWritesTakeTheMinimumShareOfTraining(t *testing.T) {
	m := &simulatedMachine{otherUtilization: 0.95, load: LedgerLoad{HasLocalDevices: true}}
	m.offerLoad(10 * time.Second)
	m.load.LocalDelay = time.Second
	m.offerLoad(4 * time.Second)
	require.InDelta(t, 0.04, m.offerLoad(time.Minute), 0.01, "both loads together fit the cores")
	for m.AdmitsHandshake(m.nowMs) {
		m.RecordSelection(0, 0)
	}
	require.False(t, m.HasHandshakeCapacity(m.nowMs), "a declined device that returns without a token yields too")

	m.load.LocalDelay = 2 * maxConsentDelay
	m.offerLoad(sampleInterval)
	require.InDelta(t, 0.4, m.offerLoad(time.Second), 0.01, "the minimum share returns in one sample")
}
