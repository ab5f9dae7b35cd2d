# restart-before-recording-of-scale-down-reverses-rollout

- Found by an independent tester (a model), in the unreleased fix of [late-recording-of-scale-down-reverses-rollout](late-recording-of-scale-down-reverses-rollout.md).
- Symptom: The same reversal, if the server restarted between the scale-down and the end of its stage.
- Cause: Shutdowns are soft state, which also expires after an hour. Without it, the losses were carried as abrupt ones.
- Fix: For what a stage carries, a loss is abrupt only if the planner saw it happen without a shutdown.
- Test: TestShutdownsInBothGroupsDoNotCountInLaterStages.
