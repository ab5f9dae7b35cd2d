# revert-catch-up-spreads-failing-value

- Found by: an independent tester (a model).
- Symptom: five hosts missed a rollout and a revert that shared a key. All got the rollout's value, although it failed on the first.
- Cause: the revert had the smaller budget, so its stages, which are not judged, wrote the values of both.
- Fix: a group with a forward member runs in that member's stages, with the smallest budget of the group (`Rollout.CatchUpBudget`, version 3).
- Cost: a failure of that stage also holds the revert's catch-up on those hosts.
- Test: `TestCatchUpMergedWithARevertUsesAForwardStageWithTheSmallestBudget`.
