package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/checker"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

func convertMs(timeMs int64) history.Time { return history.ConvertLedgerTime(timeMs) }

func newPublishedRound(closeMs, lagMs int64, includedCount int) checker.Round {
	return checker.Round{
		Close: convertMs(closeMs), Published: convertMs(closeMs + 1), Readable: convertMs(closeMs + lagMs), WasReachable: true,
		ContributorCount: includedCount, EligibleCount: 100, IncludedEligibleCount: includedCount, ExcludedCount: 1,
		AttainableCount: 200, TimelySelectedCount: includedCount, SelectedCount: 140, ParameterCount: 20_000,
	}
}

func TestRoundFiguresMatchHandComputedValues(t *testing.T) {
	// Study 1 expects floor(60 / 10) = 6 rounds, and study 2 floor((60 - 45) / 10) = 1.
	w := &workload.Workload{DurationSeconds: 60, StudyGroups: []workload.StudyGroup{{Name: "group", RoundSeconds: 9, StaggerSeconds: 45}}}
	result := &checker.Result{
		Run: &history.Run{
			Phase: history.Interval{End: convertMs(60_000)}, Studies: []history.Study{{ID: 1, Group: "group"}, {ID: 2, Group: "group", GroupIndex: 1}},
			Faults: []history.Fault{{Action: history.ActionPause, Start: convertMs(26_000), End: convertMs(28_000)}},
		},
		// The round of study 2 never opens, so it is late.
		Rounds: map[uint32][]checker.Round{1: {
			newPublishedRound(9_000, 100, 90),
			newPublishedRound(18_000, 2000, 100),                               // On time, at the bound.
			newPublishedRound(27_000, 2001, 60),                                // Late, in a recovery window.
			{Close: convertMs(39_000), WasReachable: true, EligibleCount: 19},  // Not counted.
			{Close: convertMs(48_000), WasReachable: false, EligibleCount: 19}, // Aborted.
			{Close: convertMs(57_000), WasReachable: true, EligibleCount: 20},  // Aborted.
			newPublishedRound(66_000, 100, 100),                                // After the timed phase.
		}},
	}
	r := new(Report)
	require.NoError(t, r.measureRounds(w, result))
	r.measureServers([]history.ServerUsage{
		{Server: "a", CPUTime: time.Second, PeakRSSBytes: 7}, {Server: "a", CPUTime: 3 * time.Second, PeakRSSBytes: 5}, {Server: "b", CPUTime: time.Second, PeakRSSBytes: 6},
	})
	require.Equal(t, 6, r.ExpectedRoundCount)
	require.InDelta(t, 2.0/6, r.OnTimeRoundFraction, 1e-9)
	require.InDelta(t, 250.0/339, r.IncludedUpdateFraction, 1e-9)
	require.Equal(t, []int{3, 250, 3}, []int{r.PublishedVersionCount, r.PublishedUpdateCount, r.ExcludedUpdateCount})
	require.Equal(t, []int64{2, 3}, []int64{r.Publish.Count, r.Publish.WithRecoveryWindows.Count})
	require.InEpsilon(t, 2000, r.PublishP99Ms, 0.001)
	require.InDelta(t, 190.0/5, r.UpdatesPerServerCPUSecond, 1e-9)
	require.InDelta(t, 0.3, r.LowestCohortFraction, 1e-9)
	require.InDelta(t, (2*140*10_000+190*20_410)*8/60e6, r.GoodputMegabitsPerSecond, 1e-9)
	require.EqualValues(t, 7, r.PeakServerRSSBytes)
}

func TestWriteLatencyStartsAtScheduledTimeOrMajorityReturn(t *testing.T) {
	outage := history.Interval{Start: convertMs(10_000), End: convertMs(20_000)}
	m := &requestMeter{
		Report: new(Report), windows: history.Intervals{outage}, outages: []history.Outage{{Interval: outage}},
		revocations: newLatencyRecorder(), audits: newLatencyRecorder(), lags: NewDistribution(),
	}
	observeRevocation := func(scheduledMs, receivedMs int64, position uint64) {
		attempts := []history.Attempt{{Started: convertMs(scheduledMs + 30), Sent: convertMs(scheduledMs + 35), Received: convertMs(receivedMs)}}
		request := history.Request{Scheduled: convertMs(scheduledMs), Attempts: attempts}
		m.observeEvent(&history.ConsentWrite{Request: request, IsRevocation: true, Position: position}, convertMs(60_000))
	}
	observeRevocation(1000, 1050, 1)
	observeRevocation(11_000, 20_700, 2)
	observeRevocation(30_000, 30_040, 0)
	require.Equal(t, []int{2, 1}, []int{m.AcknowledgedRevocationCount, m.UnacknowledgedWriteCount})
	require.InDelta(t, 0.7, m.MaxRecoverySeconds, 1e-9)
	require.InEpsilon(t, 50, m.revocations.summarizeLatency().P99Ms, 0.001)
	require.InEpsilon(t, 9700, m.revocations.summarizeLatency().WithRecoveryWindows.MaxMs, 0.001)
	require.InEpsilon(t, 5, m.MaxConnectionWaitMs, 0.001)
	require.InEpsilon(t, 30, m.lags.ComputePercentiles().P99Ms, 0.001)
}

func TestLinkAllowanceIsSubtractedFromLatencies(t *testing.T) {
	m := &requestMeter{Report: new(Report), revocations: newLatencyRecorder(), audits: newLatencyRecorder(), lags: NewDistribution()}
	// The first attempt succeeds while a second one is open.
	request := history.Request{LinkAllowance: 2400 * time.Millisecond, Attempts: []history.Attempt{
		{Received: convertMs(2500), Outcome: history.Accepted}, {Sent: convertMs(1000), Received: convertMs(2600), Outcome: history.Canceled},
	}}
	m.observeEvent(&history.ConsentWrite{Request: request, IsRevocation: true, Position: 1}, convertMs(60_000))
	m.observeEvent(&history.Audit{Request: request}, convertMs(60_000))
	require.InDelta(t, 0.1, m.MaxRecoverySeconds, 1e-9)
	require.InEpsilon(t, 100, m.revocations.summarizeLatency().P99Ms, 0.001)
	require.InEpsilon(t, 100, m.audits.summarizeLatency().P99Ms, 0.001)
	require.Equal(t, 1, m.UnansweredAuditCount, "the audit has no response")
}

func TestOverloadedGeneratorIsReported(t *testing.T) {
	r := &Report{OnTimeUpdateCount: 10}
	r.measureGenerators(history.GeneratorCounts{DeviceConnectionCount: 17, DeviceByteCount: 9000})
	require.InDelta(t, 900, r.DeviceBytesPerUpdate, 1e-9)
	require.InDelta(t, 1.7, r.ConnectionsPerUpdate, 1e-9)
	require.Empty(t, r.GeneratorWarnings)
	r.measureGenerators(history.GeneratorCounts{MaxSchedulerLag: 3 * time.Second, ExhaustedDialCount: 5})
	require.Len(t, r.GeneratorWarnings, 2)
	require.Contains(t, r.GeneratorWarnings[0], "by 3000 ms")
	require.Contains(t, r.GeneratorWarnings[1], "for 5 dials")
}

func TestLowestFairShareSkipsClassesWithoutOpportunitiesAndFailsTheRun(t *testing.T) {
	r := new(Report)
	r.measureFairness([]checker.ClassShare{{SelectionCount: 30, FairShare: 40}, {}, {SelectionCount: 60, FairShare: 50}})
	require.Equal(t, map[string]float64{"wake_patterns[0]": 0.75, "always_awake": 1.2}, r.FairShareFractions)
	for limit, isMet := range map[float64]bool{0.75: true, 0.76: false} {
		r.checkExpectations(workload.Expectations{MinFairShareFraction: limit})
		require.Equal(t, isMet, r.IsPassing())
	}
}

func TestEachMissedExpectationFailsTheRun(t *testing.T) {
	expected := workload.Expectations{
		MinOnTimeRoundFraction: 0.9, MinIncludedUpdateFraction: 0.8, MaxPublishP99Ms: 500, MaxRevocationP99Ms: 100, MaxRecoverySeconds: 3,
	}
	atLimits := Report{OnTimeRoundFraction: 0.9, IncludedUpdateFraction: 0.8, PublishP99Ms: 500, RevocationP99Ms: 100, MaxRecoverySeconds: 3}
	atLimits.checkExpectations(expected)
	require.True(t, atLimits.IsPassing())
	for name, change := range map[string]func(*Report){
		"on-time rounds":       func(r *Report) { r.OnTimeRoundFraction = 0.89 },
		"included updates":     func(r *Report) { r.IncludedUpdateFraction = 0.79 },
		"publish latency":      func(r *Report) { r.PublishP99Ms = 501 },
		"revocation latency":   func(r *Report) { r.RevocationP99Ms = 101 },
		"recovery time":        func(r *Report) { r.MaxRecoverySeconds = 3.1 },
		"unacknowledged write": func(r *Report) { r.UnacknowledgedWriteCount = 1 },
		"audit latency":        func(r *Report) { r.AuditP99Ms = 1 },
		"unanswered audit":     func(r *Report) { r.UnansweredAuditCount = 1 },
		"violation":            func(r *Report) { r.ViolationCount = 1 },
	} {
		r := atLimits
		change(&r)
		r.checkExpectations(expected)
		require.False(t, r.IsPassing(), name)
	}
}
