# unready-hosts-hold-fix (open)

- Found by: a tester (a model) of the stage checks.
- Symptom: A service had 6% errors for three bakes before its health checks failed, and none earlier. A fix that leaves the 6% waits without end.
- Cause: `restoreBaselines` takes the lowest of five past rates as the normal one.
- Attempt: None. Undoing that rule restores `errors-before-crash-become-baseline`, in which a harmful version completes, and whose past rates are nearly the same.
- Expected failure: `TestUnhealthyHostThatKeptServingIsAllowedItsRecentErrorRate` of `internal/push/signals`.
