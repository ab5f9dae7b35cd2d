# old-disk-blocks-revert-after-any-restore

- Found by: a reader of the design (a model).
- Symptom: After any restore, however old, a host with an old disk refused every revert of its service's ended rollouts.
- Cause: All drift that an agent had written counted as that of a lost rollout.
- Fix: Only the drift of the host's first report after the restore counts.
- Test: `TestOldDiskBlocksNoRevertAfterAnEarlierRestore` of `test/pushsim`.
- Cost: None.
