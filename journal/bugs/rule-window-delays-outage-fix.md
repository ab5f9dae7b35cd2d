# rule-window-delays-outage-fix

- Found by: a developer (a model), in `test/stagesim`. No release had it.
- Symptom: With a recording rule that the store does not list, each stage of an outage's fix waited for the rule's window: an hour for `host:errors:rate1h`. Any stage waited 5 minutes for a scraped counter with a colon in its name.
- Cause: [The wait for a stalled rule](stalled-rule-passes-stages.md) applied to every rollout, and to every name with a colon.
- Fix: A service does not wait if a tenth of its requests or hosts failed with the old value, or of those of a hard caller with agents. A name that ends like a counter's, and has no duration, has no window.
- Tests: `TestFixOfAnOutageDoesNotWaitForTheWindowOfARule`, `TestRuleWindowFollowsTheNameOfARecordedMetric`.
- Cost: A rule that stalls during an outage is evidence, as in 0.5.0.
- Limit: The fix of an outage that neither health checks nor the signals show still waits, as does a stage in which most hosts belong to unaffected services.
