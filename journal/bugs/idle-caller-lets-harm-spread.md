# idle-caller-lets-harm-spread

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: A version that made an idle caller fail 90% of its next requests reached all hosts.
- Cause: A caller without a past rate counted as one that was down and recovers.
- Fix: That rule is undone. A missing past counts only during an outage of the changed service, and not for a host that had a series. So the fix of an outage of only the caller can be reversed again.
- Test: `TestCallerWithoutAPastRateExcusesNoErrors`.
- Cost: None measured.
