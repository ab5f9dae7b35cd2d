# node-labeled-later-loses-zone

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. Nodes join in the window, and `kube_node_labels` lacks the zone for their first 45 s, long before they run a pod. Adding the label to `--metric-labels-allowlist` can leave the same two series for every node.
- Got: the 3 pods of the new nodes are in a fourth zone, `default`. The warning blames a missing label, which has existed for five hours.
- Cause: internal/fleet/promimport/kubernetes.go returns every label set that a node had in six hours, and line 147 keeps the last in the response's order. Once Prometheus has blocks it sorts by labels, and the set without the zone is last.
- Fix: A node's latest series gives its labels.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
