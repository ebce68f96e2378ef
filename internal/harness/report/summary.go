package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// maxPrintedViolationCount bounds the summary. The JSON report has more.
const maxPrintedViolationCount = 10

// WriteSummary writes the main figures and the verdict as text.
func (r *Report) WriteSummary(output io.Writer) error {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-31s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLatency := func(label string, latency Latency) {
		addLine(label, "p50 %.1f ms, p99 %.1f ms, max %.1f ms (with recovery windows: max %.1f ms)",
			latency.P50Ms, latency.P99Ms, latency.MaxMs, latency.WithRecoveryWindows.MaxMs)
	}
	addLine("Updates per server CPU second", "%.0f (%s connections, scale %v)", r.UpdatesPerServerCPUSecond, r.ConnectionMode, r.Scale)
	addLine("Versions", "%d (%.2f%% of %d expected rounds on time)", r.PublishedVersionCount, 100*r.OnTimeRoundFraction, r.ExpectedRoundCount)
	addLine("Updates", "%d (%.2f%% of eligible), %d excluded for consent", r.PublishedUpdateCount, 100*r.IncludedUpdateFraction, r.ExcludedUpdateCount)
	addLine("Selected devices", "%d (lowest cohort fraction %.3f in %d rounds)", r.SelectedDeviceCount, r.LowestCohortFraction, r.CheckedCohortCount)
	addLine("Device traffic", "%.2f connections and %.0f bytes per update, %d ledger calls, goodput %.1f Mbit/s",
		r.ConnectionsPerUpdate, r.DeviceBytesPerUpdate, r.DeviceLedgerCallCount, r.GoodputMegabitsPerSecond)
	for _, class := range slices.Sorted(maps.Keys(r.FairShareFractions)) {
		addLine("Fair share fraction", "%.3f for %s", r.FairShareFractions[class], class)
	}
	addLine("Revocations", "%d acknowledged", r.AcknowledgedRevocationCount)
	addLatency("Round close to version", r.Publish)
	addLatency("Revocation", r.Revocation)
	addLatency("Audit", r.Audit)
	addLine("Longest consent write", "%.3f s", r.MaxRecoverySeconds)
	addLine("Generator lag", "p99 %.1f ms; longest wait for a connection %.1f ms", r.GeneratorLagP99Ms, r.MaxConnectionWaitMs)
	for _, code := range slices.Sorted(maps.Keys(r.RetriedDeviceRequestCounts)) {
		addLine("Device retries", "%d after %s", r.RetriedDeviceRequestCounts[code], code)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Servers)) {
		addLine(name, "%.1f s CPU, %d MiB peak", r.Servers[name].CPUSeconds, r.Servers[name].PeakRSSBytes>>20)
	}
	for _, link := range r.SiteLinks {
		addLine("Site link", "%.2f MB from %q to %q", float64(link.ByteCount)/1e6, link.SenderSite, link.ReceiverSite)
	}
	addLine("Violations", "%d", r.ViolationCount)
	for _, violation := range r.Violations[:min(len(r.Violations), maxPrintedViolationCount)] {
		fmt.Fprintf(&text, "  %v\n", violation)
	}
	for _, missed := range r.MissedExpectations {
		addLine("Missed", "%s", missed)
	}
	for _, warning := range r.GeneratorWarnings {
		addLine("Warning", "%s", warning)
	}
	verdict := "FAIL"
	if r.IsPassing() {
		verdict = "PASS"
	}
	addLine("Result", "%s", verdict)
	_, err := io.WriteString(output, text.String())
	return err
}
