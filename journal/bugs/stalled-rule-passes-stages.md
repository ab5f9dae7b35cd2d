# stalled-rule-passes-stages (open)

- Found by: a reader of the manual's limits (K37).
- Symptom: A recording rule whose inputs ended before the apply gives current samples of old data, and the host counts as measured. A rule that the queried store lists is expanded, and gives no evidence.
- Cause: twin cannot see the inputs of a rule that another program evaluates.
- No fix was attempted.
- Expected failure: `TestRuleWhoseInputsHaveEndedIsNoEvidence` of `internal/push/signals`.
