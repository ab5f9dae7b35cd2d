# crash-loop-hides-costly-fix

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: The fix of a crash loop completed at three times the CPU.
- Cause: Only hosts that were down at the instant of their listing counted for an outage.
- Fix: Hosts in a crash loop count too, so the completion compares the CPU. See [the two baselines](../outage-two-baselines.md).
- Test: `TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm`.
- Cost: None.
