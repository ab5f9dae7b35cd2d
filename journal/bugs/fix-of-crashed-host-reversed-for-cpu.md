# fix-of-crashed-host-reversed-for-cpu

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: The previous version started three crashed hosts again, and was reversed for "four times the CPU".
- Cause: `getPastCPU` knew only outages that ended without a reload, so the crashed process was the baseline.
- Fix: The agent stores each outage with its start, and a past CPU that overlaps one is unknown. Earlier hosts outweigh one host only if they were measured. See [outage-cpu-baseline](../outage-cpu-baseline.md).
- Test: TestPastCPUIsUnknownIfAReloadEndsAnOutage, TestFixOfAnOutageIsNotReversedAndItsCostIsNoticed.
- Cost: The agent's history has `Outages`, and still reads the `Recoveries` of 0.5.0.
