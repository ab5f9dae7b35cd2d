# growing-cascade-reverses-fix

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: The hosts of a caller went on failing after the first repaired host of its callee. The fix was reversed.
- Cause: Only a caller's error rate was excused.
- Fix: Against the old value, a caller that the outage affects is excused its failed hosts: all if a tenth were down before the rollout, and otherwise twice its share of failed requests. See [the two baselines](../outage-two-baselines.md).
- Test: `TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm`, `TestOutageExplainsNoCrashOfACallerThatItDidNotAffect`.
- Cost: A value that repairs its service and crashes such a caller reaches most hosts, and is then held.
