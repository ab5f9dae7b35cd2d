# recovering-caller-reverses-fix

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: A caller that had crashed with its callee served a quarter of its requests after the first stage. The fix was reversed for its errors.
- Cause: A host without a series had the baseline 0.
- Fix: Against the old value, such a host of a caller does not count. See [the two baselines](../outage-two-baselines.md).
- Test: `TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm`.
- Cost: None.
