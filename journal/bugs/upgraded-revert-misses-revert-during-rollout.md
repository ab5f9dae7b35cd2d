# upgraded-revert-misses-revert-during-rollout

- Found by an independent tester (a model).
- Symptom: Under a6dcb8e, one rollout was reverted during another. After the upgrade, the revert of that other was not rehearsed, and gave all hosts a failing config.
- Cause: For a rollout of version 2, only the rollouts that ended after its end counted as changes.
- Fix: Those that ended after its start count, and so do adoptions since.
- Test: `TestRevertOfARolloutOfVersion2NeedsVerdictsAfterAChangeDuringIt`.
