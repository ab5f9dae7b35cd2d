# The revert of an `unset` of a mapping drops an aborted rollout's member

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. A rollout of `pool.max: 20` is aborted when all 4 hosts have it. `unset: [pool]` reaches all hosts, and is reverted before it completes.
- Got: one host gets 20 back, and then 10, its value before both rollouts, with a second reload.
- Cause (by reading): internal/push/rollout/reconcile.go:135 keeps a host in an aborted rollout only if a later rollout wrote the same key, not its parent mapping. Line 141 then reports that the host lacks the value, which removes it from that rollout's layer.
- Fix: Each watched key owns a disjoint part of the file: its value without the members that have their own state. Cost: a host's record has a state for each compared key.
- Test: TestHostFilesFollowAnIndependentModel.
