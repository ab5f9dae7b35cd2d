# upgraded-catch-up-ignores-old-revert

- Found by an independent tester (a model).
- Symptom: Under a6dcb8e, three rollouts completed and the first was reverted. After the upgrade, a reimaged host got the second alone, which fails its rehearsal.
- Cause: Only a revert under ledger version 3 marked the rollouts that must share a write.
- Fix: The migration repeats the earlier reverts, by the times of the history.
- Test: `TestUpgradeMarksTheRolloutsThatDependOnARevert`.
