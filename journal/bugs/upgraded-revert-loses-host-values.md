# upgraded-revert-loses-host-values

Found by an independent tester (a model). A rollout that a6dcb8e had completed was reverted after the upgrade. Single hosts did not get back an aborted rollout's value, or an adopted one.

- Cause: ledger version 2 deleted those layers at the completion.
- Fix: the migration to version 3 rebuilds the aborted layers from the rollouts' edits and host records.
- Fix of adopted values: the snapshots of the rollout's stages pin them, and the revert reads them from there first.
  At first it skipped a value that had the form of drift, although a recording reflected it, which it never does for drift.
- No record has a secret value, one whose stages' snapshots were all deleted, or one that has exactly the form of approved drift. The history has only the key, the agent
  only its first and last value, and compaction removes the adoption from the log. Such a revert is refused with the key, and the host if that is known.
- Rejected: reverting and showing drift. Without a snapshot every host of the service would have it, and its value would already be overwritten by the wrong one.
- Cost: without snapshots, the revert is also refused if all hosts had the same adopted value. A change can push the old value.
- Tests: `TestRevertOfARolloutOfVersion2RestoresTheValueOfAnAbortedOne`, `TestRevertOfARolloutOfVersion2RestoresRecoveredLayers`, `TestRevertAfterAnUpgradeRestoresAdoptedHostValues`,
  `TestRevertAfterAnUpgradeLosesNoAdoptedSecret`, `TestRevertAfterAnUpgradeLosesNoAdoptedValueThatLooksLikeDrift`, `TestRevertAfterAnUpgradeLosesNoAdoptedValueOfADeletedSnapshot`
