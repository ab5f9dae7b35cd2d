# tainted-nodes-count-as-spares

- Found by an independent tester (a model).
- Symptom: The free CPU of control-plane nodes became spares, through which a change passed.
- Cause: Only cordoned nodes were excluded, and a DaemonSet's pod made any node count.
- Fix: A node with a `NoSchedule` or `NoExecute` taint counts only if every other workload has run under it, because any service can take a spare. Taints of failing or draining nodes never count. A majority rule was rejected: it passes the minority's changes. Node selectors are not exported, and remain unknown.
- Test: `TestTaintedNodeHasNoRoomForAWorkloadThatMayNotTolerateIt`.
