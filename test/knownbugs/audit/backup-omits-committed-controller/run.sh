#!/bin/sh
# Usage: run.sh TWIN_BINARY. Exits with 0 only if the behaviour is right; case.py has the steps. CONTROL=1 omits the trigger.
here=$(cd "$(dirname "$0")" && pwd)
cases=${CASES_DIRECTORY:-$here/../..}
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$cases/operator:$cases/ledger:$cases/operations:$cases/push" exec python3 "$here/case.py" "${1:?twin binary}"
