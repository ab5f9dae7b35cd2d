# late-host-blocks-revert-after-restore

- Found by an independent tester (a model), in an unreleased fix (53838b7f).
- Symptom: If a host reported a lost write after a push over it began, that push's revert was refused, or wrote the backup's value.
- Cause: The start adopted the lost writes that it knew of, as layers. The rules that protect lost writes from reverts also applied to rollouts that started after the restore.
- Fix: A lost write is drift until an operator adopts it. The permit that overwrites one saves it in the host's record (`KeyState.Lost`), in the same ledger entry.
  Wherever the host would return to an earlier setting, it gets that value, which is then drift again. A rollout that started after the last restore owns no lost write and conflicts with none.
- Rejected: Adding and removing layers as hosts report. The layer and the host's drift would change in separate steps, between which a catch-up could write the backup's value.
- Cost: One more value in the record of such a host.
- Tests: `TestLostWriteIsDriftAfterARollback`, `TestLateLostWriteDoesNotConflictWithTheRevertOfALaterPush`, `TestLostValueOutlastsLaterRolloutsAndAbsences`,
  `TestRevertOfAPushOverALostRolloutRestoresItsValueAsDrift`
