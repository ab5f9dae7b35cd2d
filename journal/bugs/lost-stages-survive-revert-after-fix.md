# lost-stages-survive-revert-after-fix

- Found by an independent tester (a model), in an unreleased fix (53838b7f).
- Symptom: After a reverted fix, an aborted rollout's revert kept its stages from after the backup.
- Cause: The start of the fix also adopted the values of rollouts that the ledger knew.
- Fix: That of [late-host-blocks-revert-after-restore](late-host-blocks-revert-after-restore.md). A saved value keeps its rollout, and is dropped if that is reverted first.
- Test: `TestRevertReachesLostStagesAfterARevertedFix`
