#!/usr/bin/env bash
# Runs a benchmark and prints its report as one line, so that alternating runs are easy to compare.
# Usage: benchmarks/measure.sh LABEL BINARY WORKLOAD [BENCH_FLAG...]
set -euo pipefail
label=$1 binary=$2
shift 2
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT

# A run that misses an expectation still has a report.
"$binary" bench "$@" --report "$temporary_directory/report" >"$temporary_directory/log" 2>&1 || true
if [[ ! -s $temporary_directory/report ]]; then
  echo "$label: $(tail -n 1 "$temporary_directory/log")"
  exit 1
fi
jq -r --arg name "$label" '
  def format_tenths: . * 10 | round / 10;
  def format_latency: "\(.p50_ms | round)/\(.p99_ms | format_tenths)/\(.max_ms | round)";
  def list_servers(role): [.servers | to_entries[] | select(.key | startswith(role)) | .value];
  def format_usage(role): list_servers(role) | "\(map(.cpu_seconds) | add // 0 | format_tenths)s/\(map(.peak_rss_bytes) | max // 0 | . / 1048576 | round)M";
  # A report of --floor has no latencies.
  if .publish == null then "\($name) rate=\(.updates_per_server_cpu_second | round) cpu=\(.server_cpu_seconds | format_tenths)s" else [
    $name, "rate=\(.updates_per_server_cpu_second | round)", "n=\(.on_time_update_count)",
    "versions=\(.published_version_count)/\(.expected_round_count)",
    "pub=\(.publish | format_latency)", "rev=\(.revocation | format_latency)", "unfenced=\(.unfenced_revocation_count)",
    (select(.audit.count > 0) | "audit=\(.audit | format_latency)"),
    "agg=\(format_usage("aggregator"))", "led=\(format_usage("ledger"))", "lag=\(.generator_lag_p99_ms | round)",
    (select(.max_connection_wait_ms >= 1) | "wait=\(.max_connection_wait_ms | round)"),
    (select(.violation_count > 0) | "violations=\(.violation_count)\(.violations | map(capture("invariant (?<n>[0-9]+)").n | tonumber) | unique)"),
    (.retried_device_request_counts // {} | to_entries[] | select(.value >= 100) | "\(.key)=\(.value)"),
    (.recovery_seconds_by_fault // [] | select(length > 0) | "recovery=\(map(. * 1000 | round))"),
    (if .expectations_met then "pass" else "missed" end)
  ] | join(" ") end' "$temporary_directory/report"
