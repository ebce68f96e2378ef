package poller

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// targetSampleCount is the number of connections whose TCP state a Load should summarize.
const targetSampleCount = 64

// meter collects the Load of the current interval.
type meter struct {
	// load and cpuTime belong to the event loop.
	load    Load
	cpuTime time.Duration

	sentBytes, receivedBytes atomic.Int64
	// One in sampleStride+1 of the sampleOfferCount offered connections is sampled.
	sampleOfferCount, sampleStride atomic.Int64

	mutex     sync.Mutex
	samples   []time.Duration
	lossCount int
	// startCount sessions have waited for totalStartDelay.
	startCount      int
	totalStartDelay time.Duration
}

// recordStart takes a connection whose session has read nothing yet.
func (m *meter) recordStart(descriptor int) {
	delay := netconn.ReadTCPState(descriptor).InputIdleTime
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startCount++
	m.totalStartDelay += delay
}

// offerSample takes a connection that has just finished its handshake.
func (m *meter) offerSample(descriptor int) {
	m.sampleOfferCount.Add(1)
	if rand.Int64N(m.sampleStride.Load()+1) != 0 {
		return
	}
	if state := netconn.ReadTCPState(descriptor); state.RoundTrip > 0 {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.samples = append(m.samples, state.MinRoundTrip)
		m.lossCount += min(state.RetransmissionCount, 1)
	}
}

// finishInterval returns the fields that the meter has measured, and starts the next interval.
func (m *meter) finishInterval() Load {
	load, cpuTime := m.load, timeutil.ReadCPUTime()
	load.CPUTime, load.SentBytes, load.ReceivedBytes = cpuTime-m.cpuTime, m.sentBytes.Swap(0), m.receivedBytes.Swap(0)
	m.load, m.cpuTime = Load{}, cpuTime
	m.sampleStride.Store(m.sampleOfferCount.Swap(0) / targetSampleCount)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	load.StartDelay, m.totalStartDelay, m.startCount = m.totalStartDelay/time.Duration(max(m.startCount, 1)), 0, 0
	if load.SampleCount = len(m.samples); load.SampleCount == 0 {
		return load
	}
	slices.Sort(m.samples)
	load.MinRoundTrip, load.RoundTrip = m.samples[0], m.samples[len(m.samples)/2]
	load.LossCount, m.lossCount, m.samples = m.lossCount, 0, m.samples[:0]
	return load
}
