// Package report computes a benchmark's figures from its history, and judges
// them against the workload's expectations. docs/benchmarks.md defines each key.
package report

import (
	"errors"
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/harness/checker"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// Report is the result of one run. It marshals to the JSON report.
type Report struct {
	ConnectionMode     string              `json:"connection_mode"`
	Scale              float64             `json:"scale"`
	ViolationCount     int                 `json:"violation_count"`
	Violations         []checker.Violation `json:"violations"`
	ExpectationsMet    bool                `json:"expectations_met"`
	MissedExpectations []string            `json:"missed_expectations"`
	// GeneratorWarnings say that a generator, not the exchange, may have limited the run.
	GeneratorWarnings []string `json:"generator_warnings"`

	PublishedVersionCount       int     `json:"published_version_count"`
	PublishedUpdateCount        int     `json:"published_update_count"`
	OnTimeUpdateCount           int     `json:"on_time_update_count"`
	ExcludedUpdateCount         int     `json:"excluded_update_count"`
	ExpectedRoundCount          int     `json:"expected_round_count"`
	OnTimeRoundFraction         float64 `json:"on_time_round_fraction"`
	IncludedUpdateFraction      float64 `json:"included_update_fraction"`
	SelectedDeviceCount         int     `json:"selected_device_count"`
	LowestCohortFraction        float64 `json:"lowest_cohort_fraction"`
	ConnectionsPerUpdate        float64 `json:"connections_per_update"`
	GoodputMegabitsPerSecond    float64 `json:"goodput_megabits_per_second"`
	UnansweredAuditCount        int     `json:"unanswered_audit_count"`
	AcknowledgedRevocationCount int     `json:"acknowledged_revocation_count"`
	UnacknowledgedWriteCount    int     `json:"unacknowledged_write_count"`
	UnfencedRevocationCount     int     `json:"unfenced_revocation_count"`
	SkippedArrivalCount         uint64  `json:"skipped_arrival_count"`

	PublishP99Ms      float64 `json:"publish_p99_ms"`
	RevocationP99Ms   float64 `json:"revocation_p99_ms"`
	AuditP99Ms        float64 `json:"audit_p99_ms"`
	GeneratorLagP99Ms float64 `json:"generator_lag_p99_ms"`
	// MaxConnectionWaitMs is the longest wait for a pooled connection, which no timeout counts.
	MaxConnectionWaitMs float64 `json:"max_connection_wait_ms"`
	Publish             Latency `json:"publish"`
	Revocation          Latency `json:"revocation"`
	Audit               Latency `json:"audit"`

	MaxRecoverySeconds float64 `json:"max_recovery_seconds"`
	// RecoverySecondsByFault is the same for the writes that overlap each fault, in order of start.
	RecoverySecondsByFault []float64 `json:"recovery_seconds_by_fault"`
	// RetriedDeviceRequestCounts counts the attempts that were not final, by refusal code or "no_answer".
	RetriedDeviceRequestCounts map[string]int `json:"retried_device_request_counts"`

	ServerCPUSeconds          float64                `json:"server_cpu_seconds"`
	UpdatesPerServerCPUSecond float64                `json:"updates_per_server_cpu_second"`
	PeakServerRSSBytes        uint64                 `json:"peak_server_rss_bytes"`
	Servers                   map[string]ServerUsage `json:"servers"`

	// Rounds are those that closed in the timed phase.
	Rounds []Round `json:"rounds"`
}

// ServerUsage is what one server used in the timed phase, over all its restarts.
type ServerUsage struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes uint64  `json:"peak_rss_bytes"`
}

// BuildFromHistory checks h and computes its report.
func BuildFromHistory(h *history.History) (*Report, error) {
	if len(h.Workload) == 0 {
		return nil, errors.New("history names no workload, so it has no report")
	}
	w, err := workload.ParseJSON(h.Workload)
	if err != nil {
		return nil, fmt.Errorf("workload in the history: %w", err)
	}
	result, err := checker.CheckHistory(h)
	if err != nil {
		return nil, err
	}
	r := &Report{
		ConnectionMode: h.ConnectionMode, Scale: h.Scale, ViolationCount: result.ViolationCount, Violations: result.Violations,
		UnfencedRevocationCount: result.UnfencedRevocationCount, SkippedArrivalCount: result.Run.SkippedArrivalCount,
	}
	if err := r.measureRounds(w, result); err != nil {
		return nil, err
	}
	if err := r.measureRequests(h, result.Run); err != nil {
		return nil, err
	}
	r.measureServers(result.Run.Usage)
	r.measureGenerators(result.Run.GeneratorCounts)
	r.checkExpectations(w.Expectations)
	return r, nil
}

func (r *Report) measureServers(usages []history.ServerUsage) {
	r.Servers = make(map[string]ServerUsage)
	for _, usage := range usages {
		server := r.Servers[usage.Server]
		r.Servers[usage.Server] = ServerUsage{server.CPUSeconds + usage.CPUTime.Seconds(), max(server.PeakRSSBytes, usage.PeakRSSBytes)}
		r.ServerCPUSeconds += usage.CPUTime.Seconds()
		r.PeakServerRSSBytes = max(r.PeakServerRSSBytes, usage.PeakRSSBytes)
	}
	if r.ServerCPUSeconds > 0 {
		r.UpdatesPerServerCPUSecond = float64(r.OnTimeUpdateCount) / r.ServerCPUSeconds
	}
}

func (r *Report) measureGenerators(counts history.GeneratorCounts) {
	const maxLagP99Ms, maxSchedulerLag = 20, time.Second
	if r.OnTimeUpdateCount > 0 {
		r.ConnectionsPerUpdate = float64(counts.DeviceConnectionCount) / float64(r.OnTimeUpdateCount)
	}
	r.GeneratorWarnings = []string{}
	if r.GeneratorLagP99Ms > maxLagP99Ms || counts.MaxSchedulerLag > maxSchedulerLag {
		r.GeneratorWarnings = append(r.GeneratorWarnings, fmt.Sprintf("generators lagged by %.0f ms or more: give them more cores, or lower --scale",
			max(r.GeneratorLagP99Ms, 1000*counts.MaxSchedulerLag.Seconds())))
	}
	if counts.ExhaustedDialCount > 0 {
		r.GeneratorWarnings = append(r.GeneratorWarnings, fmt.Sprintf("generators had no free port or file descriptor for %d dials: raise --shard-count", counts.ExhaustedDialCount))
	}
}

func (r *Report) checkExpectations(expected workload.Expectations) {
	r.MissedExpectations = []string{}
	check := func(key string, actual, limit float64, isMet bool) {
		if !isMet {
			r.MissedExpectations = append(r.MissedExpectations, fmt.Sprintf("%s is %g, but the run has %.6g", key, limit, actual))
		}
	}
	requireAtLeast := func(key string, actual, limit float64) { check(key, actual, limit, actual >= limit) }
	requireAtMost := func(key string, actual, limit float64) { check(key, actual, limit, actual <= limit) }
	requireAtLeast("min_on_time_round_fraction", r.OnTimeRoundFraction, expected.MinOnTimeRoundFraction)
	requireAtLeast("min_included_update_fraction", r.IncludedUpdateFraction, expected.MinIncludedUpdateFraction)
	requireAtMost("max_publish_p99_ms", r.PublishP99Ms, expected.MaxPublishP99Ms)
	requireAtMost("max_revocation_p99_ms", r.RevocationP99Ms, expected.MaxRevocationP99Ms)
	requireAtMost("max_recovery_seconds", r.MaxRecoverySeconds, float64(expected.MaxRecoverySeconds))
	requireAtMost("max_audit_p99_ms", r.AuditP99Ms, expected.MaxAuditP99Ms)
	if r.UnansweredAuditCount > 0 {
		r.MissedExpectations = append(r.MissedExpectations, fmt.Sprintf("%d audits were never answered", r.UnansweredAuditCount))
	}
	if r.UnacknowledgedWriteCount > 0 {
		r.MissedExpectations = append(r.MissedExpectations, fmt.Sprintf("%d consent writes were never acknowledged", r.UnacknowledgedWriteCount))
	}
	r.ExpectationsMet = len(r.MissedExpectations) == 0
}

// AddClockWarning adds a warning if the wall clock, which ledger time follows, has moved by step
// relative to the monotonic clock, which clients record. It excuses no violation.
func (r *Report) AddClockWarning(step time.Duration) {
	const minReportedStep = 10 * time.Millisecond
	if step.Abs() >= minReportedStep {
		r.GeneratorWarnings = append(r.GeneratorWarnings, fmt.Sprintf(
			"the wall clock stepped by %v during the run, as after a suspension, so clients' times and ledger time disagree", step.Round(time.Millisecond)))
	}
}

// IsPassing reports whether the run has no violation and meets every expectation.
func (r *Report) IsPassing() bool { return r.ViolationCount == 0 && r.ExpectationsMet }

// WriteFile writes the report as JSON.
func (r *Report) WriteFile(path string) error { return WriteJSON(path, r) }

// WriteJSON writes a report of any kind as indented JSON.
func WriteJSON(path string, report any) error {
	return jsonfile.WriteValue(path, report, 0o644)
}
