# host-misses-revert-after-restore

- Found by: a developer (a model), as a regression against 0.4.0 (K47).
- Symptom: After a restore, a host is disconnected during the revert of a rollout that ran at the backup. It keeps the value, as drift.
- Cause: The ledger has no write of that host, and cannot tell its value from that of a later, lost rollout.
- Fix: A revert records the number of restores before it. In a host's first report after that restore, a value of the rollout counts as its write, as it does on a connected host. A revert from before the backup explains nothing.
- Tests: `TestHostThatMissesARevertAfterARestoreRollsBack` and `TestRevertOfTheBackupWithdrawsNoLaterPushOfItsValue` of `test/pushsim`.
  The case `revert-after-restore-skips-absent-host` of `TestPastBugs` had pinned the drift, and requires the old value again.
- Cost: one optional field of a rollout and of its revert.
