# short-shard-outage-disables-autoscaler

- Found by: an independent tester (a model), in the fix of [lost-exporter-shard-reads-as-scale-down](lost-exporter-shard-reads-as-scale-down.md).
- Got: With a shard of kube-state-metrics down for the last six minutes, the import succeeded without its autoscalers and with half of the pods.
- Cause: Autoscalers were read up to five minutes earlier, but a pod counted as unreported only after seven.
- Fix: They are read up to eight minutes earlier. If an instance of the exporter has gone in that time, a pod counts as unreported after two. Cost: such an outage needs `--allow-partial` sooner.
- Test: `TestShardOutageOfMinutesIsAPartialResult`.
