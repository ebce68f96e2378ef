package node

import (
	"sync"
	"time"
)

// ContactMeter records the last answer of a ledger majority to this process. It is safe for concurrent use.
type ContactMeter struct {
	mutex sync.Mutex
	// requestTime and answerTime enclose the last call with an answer, which may have waited in a socket during a pause.
	requestTime, answerTime time.Time
	// ledgerTimeMs is the highest time in an answer, which arrived at advanceTime. Ledger time can stop while writes commit.
	ledgerTimeMs int64
	advanceTime  time.Time
}

// RecordAnswer states that a majority answered the request of requestTime at now, with ledgerTimeMs.
func (m *ContactMeter) RecordAnswer(ledgerTimeMs int64, requestTime, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ledgerTimeMs > m.ledgerTimeMs || m.advanceTime.IsZero() {
		m.ledgerTimeMs, m.advanceTime = ledgerTimeMs, now
	}
	m.requestTime, m.answerTime = requestTime, now
}

// MeasureSilence returns the time of the last answer, and for how long the process then ran without a pause.
// A process without an answer confirms no silence, because it missed the time before its start.
func (m *ContactMeter) MeasureSilence(runMeter *RunMeter, now time.Time) (timeMs, silenceMs int64, hasAnswer bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.answerTime.IsZero() {
		return 0, 0, false
	}
	silence := runMeter.MeasureRun(m.requestTime, now) - m.answerTime.Sub(m.requestTime)
	return m.ledgerTimeMs + m.answerTime.Sub(m.advanceTime).Milliseconds(), max(silence, 0).Milliseconds(), true
}
