# recreated-pod-keeps-old-limit-and-node

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. In the window, a rolling update lowers a StatefulSet's CPU limit from 4 cores to 1, and half of the pods move from `node-2` to `node-0`. Each uses 0.8 cores.
- Got: CPU 0.2 in `zone-1` and `zone-2`, without a warning.
- Cause: internal/fleet/promimport/kubernetes.go takes the maximum over all pods (`uid`) that had the name, not the latest value; line 93 takes the node whose name sorts last.
- Fix: Pods are identified by `uid`, and earlier pods of a name become `NAME~1` and so on.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
