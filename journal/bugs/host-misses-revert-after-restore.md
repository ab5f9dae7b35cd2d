# host-misses-revert-after-restore (open)

- Found by: a developer (a model), as a regression against 0.4.0 (K47).
- Symptom: After a restore, a host is disconnected during the revert of a rollout that ran at the backup. It keeps the value, as drift.
- Cause: The ledger has no write of that host, and cannot tell its value from that of a later, lost rollout.
- No fix was attempted.
- Expected failure: `TestHostThatMissesARevertAfterARestoreRollsBack` of `test/pushsim`.
