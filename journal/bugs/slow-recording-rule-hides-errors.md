# slow-recording-rule-hides-errors

- Found by: a tester of the live signals.
- Symptom: With `RULE{code=~"5.."}` in the query, and a rule that is evaluated less often than the bake, 90% of failures measured 0.
- Cause: twin applied the matchers by joining the rule's expression with its recorded series. Those lacked a sample since the apply, and any code that the push had caused.
- Fix: The matchers apply to the expression's own labels, through `label_replace`.
- Test: `TestMatcherOfARuleNeedsNoRecordedSample` of `internal/push/signals`. Cost: none.
