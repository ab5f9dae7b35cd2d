# revert-after-restore-skips-absent-host

- Found by: an independent tester (a model).
- Symptom: after a restore, a host that was away during a revert kept the value of a stage after the backup, as drift.
- Cause: only unfinished rollouts could own a write that the ledger did not know.
- Fix: so can a rollout that started before the backup and was reverted after it. The restored ledger cannot name the host before it returns.
- Test: `TestRevertAfterARestoreReachesAHostThatReturnsAfterItsEnd`.
