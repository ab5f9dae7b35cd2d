#!/usr/bin/env bash
# Usage: run.sh TWIN_BINARY
# A halt must reach every reachable agent within 5 s. Here 2,200 agents restart on the one core that also has their relays.
set -euo pipefail
core=$(awk '/^Cpus_allowed_list/ {print $2 + 0}' /proc/self/status)
# If a host has not confirmed the halt within the benchmark's timeout, that exits with 1, and its report has no maximum.
report=$(taskset -c "$core" "$1" bench halt --hosts 2200 --services 100 --calls 300 --hosts-per-connection 1 --agent-processes 1 \
  --relays 2 --conditions reconnecting --trials 1 --json) || (($? == 1))
seconds=$(jq -ce '.results[0].seconds' <<<"$report")
if jq -e '.max == null or .max > 5' <<<"$seconds" >/dev/null; then
  echo "WRONG the halt's quantiles in seconds are $seconds"
  exit 1
fi
