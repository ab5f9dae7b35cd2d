# envelope-of-pods-not-enforced

- Found by its developer (K22). Partly fixed.
- Got: A version with twice the CPU completed under an envelope of 1.1.
- Cause: Replicas reported no CPU.
- Fix: They report that of `metrics.k8s.io`, against the mean of the old pods at the start. Only old pods are the comparison group, so a stage after the last of them is not measured. The startup time remains unmeasured, and the review says so.
- Open: `TestCPUOfTheOnlyPodIsMeasured` is an expected failure. Comparing with the baseline alone [reversed harmless updates](scale-down-reverses-harmless-update.md).
  A pod's status gives its startup time only to one probe period, and loses it after any loss of readiness. A completed rollout's reading would replace the imported `startup_time`, so none is reported.
- Test: `TestStagesUnderDisturbances/cpu`.
- Cost: One list of pod metrics every 4 s for each update.
