# removed-tainted-node-removes-all-spares

- Found by an independent tester (a model).
- Symptom: A tainted pool had no spares if one workload's only node was gone, or if CoreDNS ran elsewhere. It was a regression of the fix of tainted-nodes-count-as-spares.
- Cause: Taints are read at the window's end, so a removed node counted as untainted.
- Fix: Workloads without a remaining node, and those of `kube-system`, are ignored. A warning names a taint that only some workloads tolerate.
- Test: `TestRemovedNodeAndSystemPodsLeaveATaintedPoolItsSpares`.
