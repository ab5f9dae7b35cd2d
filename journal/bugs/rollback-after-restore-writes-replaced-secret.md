# rollback-after-restore-writes-replaced-secret

- Found by an independent tester (a model).
- Symptom: After a restore, the rollback of a push over a lost rollout's password wrote the backup's retired one.
- Cause: The ledger forgot drift that a rollout overwrote.
- Fix: The host's record saves a lost write that a rollout overwrites. An earlier fix adopted it at the start, which [caused three bugs](late-host-blocks-revert-after-restore.md).
- Test: `TestRevertRestoresALostWriteThatItsRolloutOverwrote`
