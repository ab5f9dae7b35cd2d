# partial-outage-keeps-failing-canary

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: With three of five hosts down, a canary that failed all its requests was held instead of reversed.
- Cause: The errors of a host that was down were excused, whatever the other hosts showed.
- Fix: While hosts serve with the old value, only their rate is excused.
- Test: `TestErrorsThatHostsWithTheOldValueLackReverseTheFix`.
- Cost: None measured.
