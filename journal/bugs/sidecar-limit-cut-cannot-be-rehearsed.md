# sidecar-limit-cut-cannot-be-rehearsed

- Found by: an independent tester (a model), and a developer (a model) for services of a fixed size.
- Got: A deep cut of a CPU limit was refused as "outside the range". An imported target above a pod's capacity was replayed at 100%, so the model added pods that Kubernetes would not.
- Cause: `autoscaler.target_cpu` ended at 1. Kubernetes' target refers to the request, and may be above the limit.
- Fix: The range ends at 10, where even a saturated service shrinks to its minimum. A product above that becomes 10 if the edit also raises `cpu_cost`. As in Kubernetes, missing hosts count as the target if it is above 100%. Cost: a target of `5` that means 5% is no longer refused.
- Test: `TestCPUCutOfAnyDepthHasATarget`, `TestTargetAboveCapacityIsKept`.
