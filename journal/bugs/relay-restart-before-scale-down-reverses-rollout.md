# relay-restart-before-scale-down-reverses-rollout

- Found by an independent tester (a model), in the unreleased fix of [restart-before-recording-of-scale-down-reverses-rollout](restart-before-recording-of-scale-down-reverses-rollout.md).
- Symptom: Both relays restarted, and a scale-down followed in the same stage. The next stage reversed the harmless rollout.
- Cause: The mark of an abrupt disconnection outlasted the host's return and its shutdown.
- Fix: A shutdown clears it.
- Test: TestShutdownsInBothGroupsDoNotCountInLaterStages.
