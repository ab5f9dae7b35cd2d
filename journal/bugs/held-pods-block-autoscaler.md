# held-pods-block-autoscaler

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: During a staged update with `maxSurge: 100%`, the autoscaler left 8 pods at 95% CPU against a target of 50%.
- Cause: `maxSurge` pods stayed held throughout, and the autoscaler counts each pending pod as idle.
- Fix: The controller sets the sizes of the ReplicaSets, so a held pod exists only between a permit and its release, or for 5 s after a halt. [The design](../kubernetes-replica-set-sizes.md) has the comparison.
- Test: `TestStagesUnderDisturbances/scaling`.
- Cost: A scaling event waits for the next reconciliation, up to 0.5 s, or about 8 s in a failover. Each size change of a ReplicaSet in the namespace calls the webhook.
