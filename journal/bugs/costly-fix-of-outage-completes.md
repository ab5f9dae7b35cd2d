# costly-fix-of-outage-completes

- Found by the designer of the two fixes for the CPU baseline (a model), with test/stagesim.
- How it showed: After those fixes, a version at twice the CPU completed in 497 of 500 simulated rollouts to hosts that were all down.
- Cause: No host had a CPU before its stage, and nothing else was compared.
- Fix: The completion compares with the CPU before the outage, and waits. See [outage-cpu-baseline](../outage-cpu-baseline.md).
- Test: TestCostlyFixReachesAllDownHostsAndDoesNotComplete, TestHealthyCPUPrecedesTheOutageAndItsCrashLoop, TestOutageAgePrecedesTheErrorsThatUpdatedHostsNoLongerHave.
- Cost: Up to 3% of harmless fixes wait. One field each in `Survey` and `HealthReport`. While a rollout ends request errors, a reading of the signals evaluates its queries up to 14 more times, at the default `min_bake`.
