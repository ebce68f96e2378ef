package floor

import (
	"fmt"
	"io"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/report"
)

// Report is the result of a floor run. Keys mean what they do in a benchmark report.
type Report struct {
	Floor          bool    `json:"floor"`
	ConnectionMode string  `json:"connection_mode"`
	Scale          float64 `json:"scale"`
	// PublishedUpdateCount counts the distinct valid updates that were
	// acknowledged in the rounds that closed in the timed phase.
	PublishedUpdateCount int `json:"published_update_count"`
	// SelectedFraction is the share of the check-ins that got a model, without those that the end of the run canceled.
	SelectedFraction float64 `json:"selected_fraction"`
	// IncludedUpdateFraction compares the published updates with all valid updates of those rounds
	// that were scheduled at least eligibilityMargin before the close.
	IncludedUpdateFraction    float64 `json:"included_update_fraction"`
	ServerCPUSeconds          float64 `json:"server_cpu_seconds"`
	UpdatesPerServerCPUSecond float64 `json:"updates_per_server_cpu_second"`
	ConnectionsPerUpdate      float64 `json:"connections_per_update"`
	PeakServerRSSBytes        uint64  `json:"peak_server_rss_bytes"`
	GeneratorLagP99Ms         float64 `json:"generator_lag_p99_ms"`
	ExpectationsMet           bool    `json:"expectations_met"`
}

const eligibilityMargin = 100 * time.Millisecond

// BuildReport computes the report of a floor run from its history.
func BuildReport(run *config.Run, h *history.History) (*Report, error) {
	r := &Report{Floor: true, ConnectionMode: h.ConnectionMode, Scale: h.Scale}
	var connectionCount uint64
	err := h.ScanEvents(history.RunSection, func(_ *history.Shard, event history.Event) {
		if counts, ok := event.(*history.GeneratorCounts); ok {
			connectionCount += counts.DeviceConnectionCount
		}
		if usage, ok := event.(*history.ServerUsage); ok {
			r.ServerCPUSeconds += usage.CPUTime.Seconds()
			r.PeakServerRSSBytes = max(r.PeakServerRSSBytes, usage.PeakRSSBytes)
		}
	})
	if err != nil {
		return nil, err
	}
	if err := r.measureDevices(run, h); err != nil {
		return nil, err
	}
	if r.ServerCPUSeconds > 0 {
		r.UpdatesPerServerCPUSecond = float64(r.PublishedUpdateCount) / r.ServerCPUSeconds
	}
	r.ConnectionsPerUpdate = float64(connectionCount) / float64(max(1, r.PublishedUpdateCount))
	expected := run.Workload.Expectations
	r.ExpectationsMet = r.PublishedUpdateCount > 0 && r.IncludedUpdateFraction >= expected.MinIncludedUpdateFraction &&
		r.SelectedFraction >= expected.MinCohortFraction
	return r, nil
}

func (r *Report) measureDevices(run *config.Run, h *history.History) error {
	studies := run.Workload.ListStudies()
	lags := report.NewDistribution()
	var checkInCount, selectedCount, eligibleCount, includedCount int
	err := h.ScanEvents(history.DeviceSection, func(_ *history.Shard, event history.Event) {
		if request := event.(history.Operation).GetRequest(); len(request.Attempts) > 0 {
			lags.AddDuration(request.Attempts[0].Started.Sub(request.Scheduled))
		}
		if checkIn, ok := event.(*history.CheckIn); ok && checkIn.GetLastAttempt().Outcome != history.Canceled {
			if checkInCount++; checkIn.GetLastAttempt().Outcome == history.Accepted {
				selectedCount++
			}
		}
		upload, ok := event.(*history.Upload)
		if !ok || upload.Validity != history.Valid || upload.IsResend {
			return
		}
		closeTime := history.ConvertLedgerTime(GetRound(run, studies[upload.Study-1], upload.Round).GetCloseTimeMs())
		if closeTime >= run.GetTimedPhase().End {
			return
		}
		_, isAccepted := upload.FindAccepted()
		if isAccepted {
			r.PublishedUpdateCount++
		}
		if closeTime.Sub(upload.Scheduled) >= eligibilityMargin {
			if eligibleCount++; isAccepted {
				includedCount++
			}
		}
	})
	if eligibleCount > 0 {
		r.IncludedUpdateFraction = float64(includedCount) / float64(eligibleCount)
	}
	r.SelectedFraction = float64(selectedCount) / float64(max(1, checkInCount))
	r.GeneratorLagP99Ms = lags.ComputePercentiles().P99Ms
	return err
}

// IsPassing reports whether the floor kept up with the load.
func (r *Report) IsPassing() bool { return r.ExpectationsMet }

// WriteFile writes the report as JSON.
func (r *Report) WriteFile(path string) error { return report.WriteJSON(path, r) }

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(output io.Writer) error {
	_, err := fmt.Fprintf(output, `Floor (no consent), %s connections, scale %v
Updates per server CPU second  %.0f
Updates                        %d (%.2f%% of eligible)
Selected                       %.2f%% of check-ins
Server CPU                     %.1f s
Peak server RSS                %d MiB
Generator lag p99              %.1f ms
`, r.ConnectionMode, r.Scale, r.UpdatesPerServerCPUSecond, r.PublishedUpdateCount, 100*r.IncludedUpdateFraction,
		100*r.SelectedFraction, r.ServerCPUSeconds, r.PeakServerRSSBytes>>20, r.GeneratorLagP99Ms)
	return err
}
