# lost-exporter-shard-reads-as-scale-down

- Found by: an independent tester (a model).
- Got: With one of two shards of kube-state-metrics down for the last 40 minutes, half of the pods were missing at full coverage.
- Cause: CPU samples without readiness were dropped unchecked.
- Fix: A pod that cAdvisor still reports over seven minutes after its last readiness sample, without a deletion timestamp, makes the result partial. [A later fix](short-shard-outage-disables-autoscaler.md) covers shorter outages. Cost: one more query.
- Test: `TestKubernetesPresetDescribesThePresentCluster`.
