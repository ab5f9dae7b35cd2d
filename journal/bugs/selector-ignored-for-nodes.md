# selector-ignored-for-nodes

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. One server holds two clusters with the same node names, and the selector is `cluster="prod"`.
- Got: all pods in staging's zone, and 0 spares.
- Cause: internal/fleet/promimport/kubernetes.go omit the selector and join by node name alone.
- Fix: The matchers that select a cluster apply to nodes.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
