# Example constants changed after two cases failed

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: `worker_threads: 32` on `catalog` is blocked in some windows near the daily peak.
- Outcome: Not restored. The constants are inputs of an example, and a block of 8% more CPU at the peak breaks no promise. In 24 hourly windows of three generated fleets, that change was blocked once, at 16:00 UTC on 100 hosts. No test of this repository depends on it. Several depend on `safe.yaml`, which passed in all 72 windows, as did `fleet-wide.yaml`.
- Test: TestSafeSampleChangePassesAtEachTimeOfDay.
