# second-restore-reverts-repeated-push-too-far

- Found by an independent tester (a model), in the unreleased fix of [late-host-blocks-revert-after-restore](late-host-blocks-revert-after-restore.md).
- Symptom: A lost change was pushed again, and a backup from its first stage was restored. Its revert gave the other hosts the first backup's value.
- Cause: A rollout counted as later than a lost write only if it had started after the last restore. So the first restore's lost writes became its own stages.
- Fix: Each lost write records the restore at which the ledger found it, and is compared with the rollout's.
- Test: `TestLostWriteThatPrecedesAPushIsNotItsOwnAfterASecondRestore`
