# rollback-waits-for-other-rollouts-bake

- Found by: an independent tester (a model).
- Trigger: a rollout of `mode` completes on 6 hosts. A rollout of `banner` has 1 host in a bake of 1 h. After `twin halt --all`, all 6 hosts fail their health check, and the operator reverts `mode`.
- Got: after 130 s no host is restored: `budget: max_service_percent (1 hosts of service "web") is used up`. By the code, the wait lasts until the other bake ends.
- Cause: internal/push/rollout/budget.go:103 charges a down host of a reverse stage against the share that the other stage holds, and internal/push/rollout/planner.go:153 frees that share only after the bake, also under a halt.
- Fix: A stage yields its share to a waiting rollback.
- Test: `TestBakingStageYieldsItsShareOnlyToAWaitingRollback`.
