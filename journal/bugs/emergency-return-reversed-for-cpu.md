# emergency-return-reversed-for-cpu

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: A version that failed 60% of its requests early had half the CPU, so the return to the previous one was reversed.
- Cause: The past CPU counted whatever the error rate was.
- Fix: `AdjustPastCPU` makes the baseline an interval, up to the CPU per successful request. See [outage-cpu-baseline](../outage-cpu-baseline.md).
- Test: TestPastCPUAllowsOnlyForTheRequestsThatNoLongerFail, TestFixOfAnOutageIsNotReversedAndItsCostIsNoticed.
- Cost: Each reading of the signals also queries the stage's start.
