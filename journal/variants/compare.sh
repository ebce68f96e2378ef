#!/usr/bin/env bash
# Runs one series of the journal's comparisons once, on 32 cores. Runs of one line share the machine.
# Usage: journal/variants/compare.sh BINARY_DIRECTORY SERIES, after build.sh
set -euo pipefail
binary_directory=$(realpath "$1")
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
workload=$(mktemp)
trap 'rm -f "$workload"' EXIT

# shorten_workload NAME SECONDS ends workloads/NAME.json early, and keeps the rates of its events.
shorten_workload() {
  jq --argjson limit "$2" '.duration_seconds = $limit | .consent_events[] |= (
    ([.duration_seconds, $limit - .start_seconds] | min) as $duration
    | .patient_count = (.patient_count * $duration / .duration_seconds | round) | .duration_seconds = $duration
  )' "workloads/$1.json" >"$workload"
}

# run_side_by_side COMMON_FLAGS 'LABEL BINARY [FLAG...]'... gives each run an equal share of the cores.
run_side_by_side() {
  local common_flags=$1 core_count=$((32 / ($# - 1))) first_core=0 run arguments
  shift
  for run in "$@"; do
    read -ra arguments <<<"$run $common_flags"
    taskset -c "$first_core-$((first_core + core_count - 1))" benchmarks/measure.sh \
      "${arguments[0]}" "$binary_directory/${arguments[1]}" "$workload" "${arguments[@]:2}" &
    first_core=$((first_core + core_count))
  done | sort
}

compare_designs() {
  run_side_by_side "$1" 'hold default' 'retry retry-only' 'seal seal' 'first hold-first'
  run_side_by_side "$1 --link-delay 40ms" 'hold80 default' 'retry80 retry-only' 'seal80 seal' 'first80 hold-first'
  run_side_by_side "$1" 'default default' 'at-close exclude-at-close' 'int8 int8' 'disk default --aggregator-flag=--memory-budget-mib=0'
}

case $2 in
hot-storm)
  shorten_workload hot_study_storm 33
  compare_designs '--connections pooled --scale 0.5'
  ;;
large-storm)
  shorten_workload large_model_storm 25
  compare_designs ''
  ;;
large-model)
  cp workloads/large_model.json "$workload"
  run_side_by_side '' 'large default' 'large-int8 int8'
  run_side_by_side '--aggregator-flag=--memory-budget-mib=512' 'large-512 default'
  ;;
large-only)
  jq 'del(.study_groups[1])' workloads/large_model.json >"$workload"
  run_side_by_side '' 'large-only default' 'large-only-512 default --aggregator-flag=--memory-budget-mib=512'
  ;;
overload)
  cp workloads/overload.json "$workload"
  run_side_by_side '--server-cores 1' 'x0.8 default --scale 0.8' 'x1 default' 'x1.2 default --scale 1.2'
  run_side_by_side '--server-cores 1' 'x1.6 default --scale 1.6' 'x2.2 default --scale 2.2'
  ;;
overload-pooled)
  cp workloads/overload.json "$workload"
  run_side_by_side '--server-cores 1 --connections pooled' 'x2 default --scale 2' 'x2.5 default --scale 2.5' 'x3 default --scale 3'
  run_side_by_side '--server-cores 1 --connections pooled' 'x4 default --scale 4' 'x5 default --scale 5'
  ;;
overload-three)
  jq '.aggregator_count = 3' workloads/overload.json >"$workload"
  run_side_by_side '--server-cores 1' 'x3 default --scale 3'
  run_side_by_side '--server-cores 1' 'x6 default --scale 6'
  ;;
*)
  echo "unknown series: $2" >&2
  exit 2
  ;;
esac
