# late-recording-of-scale-down-reverses-rollout

- Found by an independent tester (a model), in the unreleased fix of [hosts-lost-one-stage-later-pass](hosts-lost-one-stage-later-pass.md).
- Symptom: A scale-down removed the 6 hosts of the first stage and 2 others. That stage passed, but the next one reversed, although a recording had arrived.
- Cause: The checkpoint carried those losses, and only the current stage's are tested for a scale-down.
- Fix: Shutdowns are not carried from a stage in which a host of the comparison group shut down too.
- Test: TestShutdownsInBothGroupsDoNotCountInLaterStages.
