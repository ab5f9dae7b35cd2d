# crash-loop-fix-reversed-for-cpu

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: The fix of hosts that were down for 2 of every 5 s was reversed for 1.6 times their CPU.
- Cause: Only consecutive failed checks made an outage.
- Fix: The agent reports a crash loop: three failures that recur within ten times their duration. It counts as an outage, and a host on which it ends is allowed the CPU from before it. See [the two baselines](../outage-two-baselines.md).
- Test: `TestCrashLoopIsReportedAndIsNoHealthyPast`, `TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm`.
- Cost: Two new fields in a health report. An agent's restart forgets a loop in progress.
