package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// requestMeter measures the client operations that were scheduled in the timed phase or after it.
type requestMeter struct {
	*Report
	start               history.Time
	windows             history.Intervals
	outages             []history.Outage
	faults              []history.Fault
	revocations, audits latencyRecorder
	lags                Distribution
}

func (r *Report) measureRequests(h *history.History, run *history.Run) error {
	m := &requestMeter{
		Report: r, start: run.Phase.Start, windows: run.ListRecoveryWindows(), outages: run.ListOutages(),
		faults:      slices.SortedFunc(slices.Values(run.Faults), func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) }),
		revocations: newLatencyRecorder(), audits: newLatencyRecorder(), lags: NewDistribution(),
	}
	r.RecoverySecondsByFault, r.RetriedDeviceRequestCounts = make([]float64, len(m.faults)), make(map[string]int)
	for _, section := range []history.Section{history.ControlSection, history.DeviceSection} {
		if err := h.ScanEvents(section, func(_ *history.Shard, event history.Event) { m.observeEvent(event, run.Phase.End) }); err != nil {
			return err
		}
	}
	r.Revocation, r.Audit = m.revocations.summarizeLatency(), m.audits.summarizeLatency()
	r.RevocationP99Ms, r.AuditP99Ms, r.GeneratorLagP99Ms = r.Revocation.P99Ms, r.Audit.P99Ms, m.lags.ComputePercentiles().P99Ms
	return nil
}

func (m *requestMeter) observeEvent(event history.Event, phaseEnd history.Time) {
	operation, ok := event.(history.Operation)
	if !ok || operation.GetRequest().Scheduled < m.start {
		return
	}
	request := operation.GetRequest()
	if len(request.Attempts) > 0 && request.Scheduled <= phaseEnd {
		m.lags.AddDuration(request.Attempts[0].Started.Sub(request.Scheduled))
	}
	for _, attempt := range request.Attempts {
		m.MaxConnectionWaitMs = max(m.MaxConnectionWaitMs, 1000*attempt.Sent.Sub(attempt.Started).Seconds())
	}
	switch event := event.(type) {
	case *history.ConsentWrite:
		m.observeWrite(event)
	case *history.Audit:
		// Later audits are the evidence for the checker, not load.
		if request.Scheduled <= phaseEnd {
			m.audits.addSample(request.GetLastAttempt().Received.Sub(request.Scheduled)-request.LinkAllowance, m.windows.ContainsTime(request.Scheduled))
		}
		if event.Response == nil {
			m.UnansweredAuditCount++
		}
	case *history.CheckIn, *history.Upload:
		for _, attempt := range request.Attempts {
			if attempt.Outcome == history.NoAnswer || attempt.Outcome == history.Unavailable {
				m.RetriedDeviceRequestCounts[cmp.Or(attempt.Code, "no_answer")]++
			}
		}
	}
}

func (m *requestMeter) observeWrite(write *history.ConsentWrite) {
	last := write.GetLastAttempt()
	if write.Position == 0 && (write.IsRevocation || last.Code != history.CodeGrantConflict) && !write.IsResend {
		m.UnacknowledgedWriteCount++
	}
	if write.IsRevocation && !write.IsResend {
		m.revocations.addSample(last.Received.Sub(write.Scheduled)-write.LinkAllowance, m.windows.ContainsTime(write.Scheduled))
		if write.Position != 0 {
			m.AcknowledgedRevocationCount++
		}
	}
	recoverySeconds := (m.getRecoveryTime(write.Scheduled, last.Received) - write.LinkAllowance).Seconds()
	m.MaxRecoverySeconds = max(m.MaxRecoverySeconds, recoverySeconds)
	for i, fault := range m.faults {
		if fault.Start <= last.Received && write.Scheduled <= fault.End {
			m.RecoverySecondsByFault[i] = max(m.RecoverySecondsByFault[i], recoverySeconds)
		}
	}
}

// getRecoveryTime returns the time to an answer, from the scheduled time or
// from the return of a ledger majority, whichever is later.
func (m *requestMeter) getRecoveryTime(scheduled, answered history.Time) time.Duration {
	start := scheduled
	for _, outage := range m.outages {
		if outage.End <= answered {
			start = max(start, outage.End)
		}
	}
	return answered.Sub(start)
}
