# ended-outage-keeps-harmful-version

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: An external outage ended, and a version with 90% errors was held instead of reversed.
- Cause: The errors of a host that was down were excused, whatever the other hosts showed.
- Fix: While hosts serve with the old value, only their rate is excused.
- Test: `TestErrorsThatHostsWithTheOldValueLackReverseTheFix`.
- Cost: None measured.
