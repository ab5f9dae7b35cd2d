# export-cannot-reset-accepted-baseline

- Found by an independent tester (a model), in an unreleased fix.
- Trigger: A rollout with an `accept` changes a key, and another restores its original value. The config is exported.
- Got: The baseline stays at the accepted value, and blocks a harmless step.
- Cause: An export counts only if it states another value than the original one.
- Fix: A push of the original value makes that the baseline again.
- Test: TestOnlyAPersonMovesTheBaseline.
