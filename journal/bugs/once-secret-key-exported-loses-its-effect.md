# once-secret-key-exported-loses-its-effect

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: A key was pushed as a secret, got an effect, and was exported. Its cost then counted as recorded, and a harmful change passed. After its revert, the model lacked the key.
- Cause: The ledger stores no old value of a secret, so [the public setting](once-secret-key-loses-its-effect.md) relied on `fleet.yaml` for it.
- Fix: Rehearsals take the old value from the replaced push, or else from the hosts' own values. That includes the correction of a later push that was reverted first.
- Tests: `TestExportOfAOnceSecretKeyKeepsItsOldValue`, `TestExportOfALaterPushKeepsTheOldValueOfAOnceSecretKey`.
