# stalled-rule-passes-stages

- Found by: a reader of the manual's limits (K37).
- Symptom: A recording rule whose inputs ended before the apply gave current samples of old data, and the host counted as measured. Only a rule that the queried store lists was expanded.
- Cause: twin cannot see the inputs of a rule that another program evaluates.
- Fix: Such a rule gives samples for one window after its inputs end. So a host is evidence only with a sample from one window after the middle of the bake. Errors beyond the limit count at once.
  A metric is recorded if its name has a colon. Its window is the duration in that name, as in `host:errors:rate1m`, or 5 minutes.
- Rejected: `up`, which stays 1 when only the rule's inputs end. The decay of a recorded request rate looks like less demand.
- Cost: With such a rule, a stage of 2 minutes takes 6, and each reading has two more queries. Other policies have no cost.
- Limit: a recorded metric without a colon, or with a longer window than its name says. [The fix of an outage does not wait](rule-window-delays-outage-fix.md).
- Tests: `TestRuleWhoseInputsHaveEndedIsNoEvidence` of `internal/push/signals`, `TestStageWaitsForTheWindowOfARuleThatItCannotExpand` of `test/stagesim`.
