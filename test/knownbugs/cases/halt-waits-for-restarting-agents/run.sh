#!/usr/bin/env bash
# Usage: run.sh TWIN_BINARY
# A halt must reach every reachable agent within 5 s. Here 2,200 agents restart on the one core that also has their relays.
set -euo pipefail
core=$(awk '/^Cpus_allowed_list/ {print $2 + 0}' /proc/self/status)
exit_code=0
report=$(taskset -c "$core" "$1" bench halt --hosts 2200 --services 100 --calls 300 --hosts-per-connection 1 --agent-processes 1 \
  --relays 2 --conditions reconnecting --trials 1 --json) || exit_code=$?
seconds=$(jq -e '.results[0].seconds.max' <<<"$report")
# With a report, exit code 1 means that a host did not confirm the halt within the benchmark's timeout.
if ((exit_code == 1)) || jq -en "$seconds > 5" >/dev/null; then
  echo "WRONG the confirmations took up to $seconds s, and the benchmark exited with $exit_code"
  exit 1
fi
exit "$exit_code"
