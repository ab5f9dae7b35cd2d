# rollback-withdraws-other-rollout (open)

- Found by: a developer (a model), as a decision of [the push core](../push-core.md) (K48).
- Symptom: The revert of one key also resets another unfinished rollout's key on its hosts, without a rehearsal, and also while that rollout is halted.
- Cause: A reverse stage writes the whole committed config.
- No fix was attempted.
- Expected failure: `TestRollbackKeepsTheValuesOfAnotherRunningRollout` of `test/pushsim`.
