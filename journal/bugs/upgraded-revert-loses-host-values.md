# upgraded-revert-loses-host-values

Found by an independent tester (a model). A rollout that a6dcb8e had completed was reverted after the upgrade. Single hosts did not get back an aborted rollout's value, or an adopted one.

- Cause: ledger version 2 deleted those layers at the completion.
- Fix: the migration to version 3 rebuilds the aborted layers from the rollouts' edits and host records.
- No fix is possible for a single host's adopted value: its layer was the only record of it, and the history has only the key. The host gets the committed value, as a6dcb8e gave it. The changelog has an upgrade step.
- Test: `TestRevertOfARolloutOfVersion2RestoresTheValueOfAnAbortedOne`
- Expected failure: `TestRevertOfARolloutOfVersion2RestoresAnAdoptedHostValue`
