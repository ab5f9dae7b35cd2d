#!/bin/sh
# Usage: run.sh TWIN_BINARY. Exits with 0 only if the behaviour is right. CONTROL=1 omits the trigger. journal/bugs has the cause.
case_directory=$(cd "$(dirname "$0")" && pwd)
groups=$case_directory/../..
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$groups/cases:$groups/gate:$groups/push:$groups/operations" exec python3 "$case_directory/case.py" "${1:?twin binary}"
