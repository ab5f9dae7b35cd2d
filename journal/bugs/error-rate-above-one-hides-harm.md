# error-rate-above-one-hides-harm

- Found by: a tester of the live signals.
- Symptom: With an `error_rate` query in percent or in errors per second, a rise from 2% to 90% of failures measured 0, and the rollout completed.
- Cause: Each sample was lowered to 1, before the push and after it.
- Fix: Samples keep their value, and only the difference is bounded. A query in a larger unit is then stricter than its author meant, and the reversal shows the measured value.
- Rejected: Refusing a baseline above 1. The query covers the fleet, and two counters that are scraped at different times can give one idle host such a ratio, which would stop all rollouts.
- Test: `TestRiseOfARateAboveOneIsMeasured` of `internal/push/signals`. Cost: none for a query that gives fractions.
