# rolled-back-pod-sets-target

- Found by: an independent tester (a model).
- Got: A pod with half the CPU limit, rolled back five hours before the import, made `autoscaler.target_cpu` 0.9 instead of 0.45.
- Cause: The pod that was created last gave the workload's size.
- Fix: The newest of the pods that were ready last gives it.
- Test: `TestKubernetesPresetDescribesThePresentCluster`.
