# envelope-of-pods-not-enforced

- Found by its developer (K22). Fixed.
- Got: A version with twice the CPU completed under an envelope of 1.1.
- Cause: Replicas reported no CPU.
- Fix: They report that of `metrics.k8s.io`, against the mean of the old pods at the start. Only old pods are the comparison group, so a stage after the last of them is not measured. The startup time remains unmeasured, and the review says so.
- Test: `TestStagesUnderDisturbances/cpu`.
- Cost: One list of pod metrics every 4 s for each update.
