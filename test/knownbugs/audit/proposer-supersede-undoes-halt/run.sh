#!/bin/sh
# Usage: run.sh TWIN_BINARY. Exits with 0 only if the behaviour is right. CONTROL=1 omits the trigger.
here=$(cd "$(dirname "$0")" && pwd)
cases=$here/../..
GOMAXPROCS=2 PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$cases/gate:$cases/push" exec python3 "$here/case.py" "${1:?twin binary}"
