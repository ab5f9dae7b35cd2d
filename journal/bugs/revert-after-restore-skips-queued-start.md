# revert-after-restore-skips-queued-start

- Found by: a tester of restores and upgrades (a model).
- Symptom: The revert of a start that was queued in the backup succeeded, and left its values on all hosts.
- Cause: `RevertRollout` only withdrew a queued start.
- Fix: It refuses if a host has one of its values from a lost write, and names the remedy.
- Test: the case of this name in `TestRolloutsOfABackupOverwriteNoLostValue` of `test/pushsim`.
- Cost: The old values need a change of their own, because the ledger has not captured them.
