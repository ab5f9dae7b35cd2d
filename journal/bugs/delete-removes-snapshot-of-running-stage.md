# delete-removes-snapshot-of-running-stage

- Found by: an independent tester (a model).
- Symptom: `twin snapshot delete` removed the recording on which a running stage had passed.
- Cause: Deletion checked only the snapshot of the rollout's start; only the prune read those of its stages.
- Fix: Both use `ListRolloutSnapshots`.
- Test: `TestSnapshotOfAStageIsNotDeleted`.
