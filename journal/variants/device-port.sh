#!/usr/bin/env bash
# Usage: device-port.sh BINARY "VARIANT VARIANT VARIANT VARIANT"...
# BINARY is built with device-port.patch. For each argument, four floor servers share one load, each with
# its variant and those in $COMMON. Prints each server's CPU time over 25 s, in clock ticks. "none" is the control.
set -eu
binary=$1
shift
read_ticks() { for pid in $server_pids; do awk '{printf "%d ", $14 + $15}' "/proc/$pid/stat"; done; }
for variant_list in "$@"; do
  read -ra variants <<<"$variant_list"
  VARIANTS=$(for index in 0 1 2 3; do echo "aggregator-$index:${variants[index]},${COMMON:-}"; done) \
    "$binary" bench "$(dirname "$0")/device-port.json" --floor --log-level error > >(grep lag) &
  bench_pid=$!
  sleep 12
  server_pids=$(for index in 0 1 2 3; do pgrep -P $bench_pid -f "aggregator-$index"; done)
  read -ra start_ticks <<<"$(read_ticks)"
  sleep 25
  read -ra end_ticks <<<"$(read_ticks)"
  for index in 0 1 2 3; do printf '%s %d; ' "${variants[index]}" $((end_ticks[index] - start_ticks[index])); done
  wait $bench_pid || true
done
