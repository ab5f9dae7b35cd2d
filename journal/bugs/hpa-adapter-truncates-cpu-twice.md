# hpa-adapter-truncates-cpu-twice

- Found by an independent tester (a model).
- Trigger: An imported target of 10.5%: a request of 150m, a limit of one core and an HPA at 70%. The pods use 66% of their request.
- Got: The adapter scales 30 pods down to 25, and passes its check. The stock autoscaler scales down too.
- Cause: Both truncated the CPU to a percent of the capacity, which is a tenth of that target. The adapter then had Kubernetes truncate it again. The check had only whole targets from 30% on.
- Fix: The unit is at most a thirtieth of the target, in both. The adapter scales a fractional target far enough to avoid the second truncation, except while hosts are missing.
  The check includes low and fractional targets. This is part of model version 6.
- Test: TestTruncationKeepsALowTargetWithinItsTolerance, TestDeclaredResolutionChangesNoDecisionNearAnyTarget.
