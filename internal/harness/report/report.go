// Package report computes a benchmark's figures from its history, and judges
// them against the workload's expectations. docs/reference/benchmarks.md defines those and the main keys.
// The other keys are:
//
//   - generator_warnings: Signs that a generator limited the run: a lag above 20 ms at p99 or 1 s at most, or no free
//     port or file descriptor. Also each step of ledger time.
//   - selected_device_count, checked_cohort_count, lowest_cohort_fraction: All selections, the rounds that have a
//     minimum in invariant 10, and the lowest fraction among them.
//   - fair_share_fractions, lowest_fair_share_fraction: As in expectations: by class, and the lowest.
//   - connections_per_update: Connections that devices opened to aggregators, divided by on_time_update_count.
//   - device_bytes_per_update: Bytes that devices sent to and received from any server, TLS included, divided by
//     on_time_update_count.
//   - device_ledger_call_count: Calls of devices to replicas and gateways, retries included. Patients' writes and
//     audits do not count.
//   - goodput_megabits_per_second: Parameters downloaded and updates included in on-time versions, without headers,
//     over the whole timed phase.
//   - rounds: For each round that closed: its study, open time, counts, and whether it was on time.
//   - published_version_count, published_update_count, on_time_update_count: In the timed phase.
//   - excluded_update_count: Accepted, then removed for consent.
//   - expected_round_count, on_time_round_fraction, included_update_fraction: As in expectations.
//   - acknowledged_revocation_count, unacknowledged_write_count, unanswered_audit_count, skipped_arrival_count: Consent
//     traffic. An unacknowledged write or an unanswered audit fails the run.
//   - unfenced_revocation_count: Acknowledged revocations that precede, in the ledger, a version that includes a
//     mandate which they ended.
//   - publish_p99_ms, revocation_p99_ms, audit_p99_ms: Outside recovery windows.
//   - publish, revocation, audit: count, p50_ms, p99_ms and max_ms, and the same under with_recovery_windows.
//   - max_recovery_seconds, recovery_seconds_by_fault: The worst observed, overall and for each fault.
//   - retried_device_request_counts: Attempts that were not final, by cause.
//   - peak_server_rss_bytes: The largest server process, setup included.
//   - servers: CPU time and peak memory by server.
//   - site_links: The bytes that servers sent in each direction of each link in the timed phase, TLS included.
//   - max_connection_wait_ms: The longest wait for a pooled connection. Near or above 1,000, the run spared attempts a
//     timeout that per-device attempts have.
//   - generator_lag_p99_ms: Actual minus scheduled send time. A high value means that the generator's machine was the
//     limit.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
	CheckedCohortCount          int     `json:"checked_cohort_count"`
	ConnectionsPerUpdate        float64 `json:"connections_per_update"`
	GoodputMegabitsPerSecond    float64 `json:"goodput_megabits_per_second"`
	UnansweredAuditCount        int     `json:"unanswered_audit_count"`
	AcknowledgedRevocationCount int     `json:"acknowledged_revocation_count"`
	UnacknowledgedWriteCount    int     `json:"unacknowledged_write_count"`
	UnfencedRevocationCount     int     `json:"unfenced_revocation_count"`
	SkippedArrivalCount         uint64  `json:"skipped_arrival_count"`

	DeviceBytesPerUpdate    float64 `json:"device_bytes_per_update"`
	DeviceLedgerCallCount   uint64  `json:"device_ledger_call_count"`
	LowestFairShareFraction float64 `json:"lowest_fair_share_fraction"`
	// FairShareFractions has the selections divided by the fair shares of each wake class that has a share.
	FairShareFractions map[string]float64 `json:"fair_share_fractions"`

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
	// SiteLinks has each direction of each link, ordered by site names.
	SiteLinks []LinkUsage `json:"site_links"`

	// Rounds are those that closed in the timed phase.
	Rounds []Round `json:"rounds"`
}

// ServerUsage is what one server used in the timed phase, over all its restarts.
type ServerUsage struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes uint64  `json:"peak_rss_bytes"`
}

// LinkUsage is the JSON form of a history.LinkUsage.
type LinkUsage struct {
	SenderSite   string `json:"from"`
	ReceiverSite string `json:"to"`
	ByteCount    uint64 `json:"byte_count"`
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
	r.measureLinks(result.Run.LinkUsage)
	r.measureGenerators(result.Run.GeneratorCounts)
	for _, step := range result.Run.ClockSteps {
		r.GeneratorWarnings = append(r.GeneratorWarnings, fmt.Sprintf("ledger time stepped by %v at %v, which changed the length of the open rounds",
			step.Size.Round(time.Millisecond), step.Start.Sub(result.Run.Phase.Start).Round(time.Millisecond)))
	}
	r.measureFairness(result.Shares)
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

func (r *Report) measureLinks(usages []history.LinkUsage) {
	r.SiteLinks = []LinkUsage{}
	for _, usage := range usages {
		r.SiteLinks = append(r.SiteLinks, LinkUsage(usage))
	}
	slices.SortFunc(r.SiteLinks, func(a, b LinkUsage) int {
		return cmp.Or(cmp.Compare(a.SenderSite, b.SenderSite), cmp.Compare(a.ReceiverSite, b.ReceiverSite))
	})
}

func (r *Report) measureGenerators(counts history.GeneratorCounts) {
	const maxLagP99Ms, maxSchedulerLag = 20, time.Second
	if r.OnTimeUpdateCount > 0 {
		r.ConnectionsPerUpdate = float64(counts.DeviceConnectionCount) / float64(r.OnTimeUpdateCount)
		r.DeviceBytesPerUpdate = float64(counts.DeviceByteCount) / float64(r.OnTimeUpdateCount)
	}
	r.DeviceLedgerCallCount = counts.DeviceLedgerCallCount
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
	requireAtLeast("min_fair_share_fraction", r.LowestFairShareFraction, expected.MinFairShareFraction)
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

// IsPassing reports whether the run has no violation and meets every expectation.
func (r *Report) IsPassing() bool { return r.ViolationCount == 0 && r.ExpectationsMet }

// WriteFile writes the report as JSON.
func (r *Report) WriteFile(path string) error { return WriteJSON(path, r) }

// WriteJSON writes a report of any kind as indented JSON.
func WriteJSON(path string, report any) error {
	return jsonfile.WriteValue(path, report, 0o644)
}
