# upgrade-refuses-revert-of-last-ended-rollout

- Found by: a tester of restores and upgrades (a model).
- Symptom: The rollout that ended last could not be reverted after the upgrade from 0.4.0.
- Cause: The migration took the 1,000 rollouts that started last.
- Fix: It takes those that ended last.
- Test: `TestRolloutThatEndedLastIsConverted` of `internal/push/migration`.
- Cost: The migration decodes the record of every old rollout once.
