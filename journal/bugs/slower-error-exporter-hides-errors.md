# slower-error-exporter-hides-errors

- Found by: a tester of the live signals.
- Symptom: If the error counter is scraped less often than the request counter, `(errors or 0 * requests) / requests` measured 0, and 90% of failures passed every stage.
- Cause: twin shortens each range to the time since the apply. That emptied only the left side of the `or`, whose right side then stood in for it.
- Fix: The right side applies only where the left one is also empty with the series that exist, but lack samples since the apply. Such a host has no evidence yet, so the stage waits.
- The first fix took a series for existing throughout the store's lookback. Without stale markers, one that a reload had ended then stalled and reversed a harmless rollout (`ended-error-series-stalls-rollout`, by a tester of the fix). A series now ends after one bake without a sample.
- Rejected: Comparing with the unrestricted left side. `rate(errors[5m]) > 0` would then hold a stage for errors from before its apply.
- Not examined: MetricsQL's `default`, and a sum in which only some series are slow.
- Test: `TestFallbackReplacesNoSeriesThatAwaitsItsSample` and `TestVictoriaMetricsGivesTheSameEvidence` of `internal/push/signals`.
- Cost: The store evaluates the left side of an `or` three times. An error series that is scraped less often than once a bake can still be missed.
