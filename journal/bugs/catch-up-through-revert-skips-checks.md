# A catch-up spreads a failing value without health checks after an unrelated revert

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: 6 of 8 hosts are disconnected while a rollout of `mode` completes and an earlier rollout of `banner` is reverted. They return, and fail their health check with the new `mode`.
- Got: all 6 hosts get the failing value, in reverse stages of the `banner` rollout. Both rollouts show `unhealthy_host_count` 0 and wait for nothing.
- Cause: internal/push/rollout/reconcile.go:178 gives all missed keys to the rollout that ended last, also a reverted one, and internal/push/rollout/planner.go:60 judges no reverse stage.
- Fix: A host catches up in one rollout at a time, with only that rollout's keys, and confirms each. Cost: one stage and reload per missed rollout.
- Test: TestHostCatchesUpInEachRolloutThatItMissed.
