# A missed change is caught up with the budget and bake of another change

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: 6 of 8 hosts are disconnected while two rollouts complete: `mode` (budget 1, bake 4 s), then `banner` (budget 100%, bake 1 s). The hosts return.
- Got: one stage gives `mode` to 5 or 6 hosts, and all 6 have it within 3 s. The `mode` rollout shows no catch-up stage.
- Cause: internal/push/rollout/reconcile.go:178 gives all missed keys to the rollout that ended last, and only its plan sizes the stage.
- Fix: A host catches up in one rollout at a time, with only that rollout's keys, and confirms each. Cost: one stage and reload per missed rollout.
- Test: TestHostCatchesUpInEachRolloutThatItMissed.
