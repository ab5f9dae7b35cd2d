# signal-query-crashes-server

- Found by: a tester of the live signals.
- Symptom: `topk(scalar(rule_a), rule_b)` with two recording rules panicked the leader at the first stage, and after each restart.
- Cause: `expandQuery` copied the query's text while it visited the selectors, but the parser visits an aggregation's operand before its parameter.
- Fix: It collects the replacements, and sorts them by position.
- Test: `TestRulesAreExpandedInAnAggregationsParameter` of `internal/push/signals`. Cost: none.
