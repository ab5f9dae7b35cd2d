# old-agents-hold-outage-fix

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: With agents of 0.5.0, a harmless fix stopped for 3.7 times the CPU.
- Cause: Only a new agent omitted the CPU of an outage.
- Fix: The leader ignores the past CPU of a host that was down. See [the two baselines](../outage-two-baselines.md).
- Test: `TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm`.
- Cost: None.
