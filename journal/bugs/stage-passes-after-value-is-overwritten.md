# A stage passes although none of its hosts has the value

- Found by an independent tester (a model).
- Trigger: another tool restores the canary's old config file at the start of the bake. twin reports the drift during the bake.
- Got: the next stage takes all 5 other hosts. The rollout completes with 6 of 6 updated and no host problem, while the canary has the old value.
- Cause: internal/push/rollout/reconcile.go:147 reports a drifted host as applied, so internal/push/rollout/evidence.go:190 counts it. A health report says nothing about the value.
- Fix: A host that has drifted from a rollout's value does not count as updated, and so is no evidence. `rollout show` names it.
- Test: TestDriftedHostDoesNotCountAsUpdated.
