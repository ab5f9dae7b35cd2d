# rollback-after-restore-hides-drift

- Found by an independent tester (a model), in an unreleased fix (53838b7f).
- Symptom: After the rollback of a push over a lost rollout's value, that value was no drift and could not be adopted, so new hosts got the backup's.
- Cause: The start adopted lost writes as layers, which outlived the rollback.
- Fix: That of [late-host-blocks-revert-after-restore](late-host-blocks-revert-after-restore.md). `TestRevertRestoresALostWriteThatItsRolloutOverwrote` had expected no drift, and now expects it.
- Test: `TestLostWriteIsDriftAfterARollback`
