# unlabelled-native-sidecar-is-dropped

- Found by: an independent tester (a model), as a regression.
- Got: Without the label `restart_policy`, a native sidecar's CPU and memory were left out, and a cut below its memory use passed.
- Cause: The fix of [init-container-cpu-counts-as-demand](init-container-cpu-counts-as-demand.md) knew a sidecar only by that label.
- Fix: A container also counts, in all pods of its workload, if it has CPU values in one ready pod for over seven minutes. So does a debug container that runs that long.
- Test: `TestSidecarWithoutRestartPolicyLabelIsMeasured`.
