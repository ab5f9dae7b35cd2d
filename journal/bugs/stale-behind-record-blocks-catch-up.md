# A host that caught up through another rollout blocks a rollout's catch-up

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: a reimaged host waits for a catch-up stage of rollout 1, and disconnects. Rollout 2 completes in its zone. It returns, and gets both values through rollout 2. Then hosts of another zone are reimaged.
- Got: a stage lists the first host, which has the value and never confirms. A reimaged host is still behind after 330 s (`WAIT_SECONDS=330`): `budget: the stage's budget of 1 hosts is used up`.
- Cause: internal/push/rollout/reconcile.go:207 moves the host to rollout 2, and nothing clears its `behind` record in rollout 1. internal/push/rollout/inventory.go:112 makes that record a candidate, but the host no longer reports to rollout 1.
- Fix: A host catches up in one rollout at a time, with only that rollout's keys, and confirms each. Cost: one stage and reload per missed rollout.
- Test: TestHostConfirmsACatchUpThatALaterRolloutReplaced.
