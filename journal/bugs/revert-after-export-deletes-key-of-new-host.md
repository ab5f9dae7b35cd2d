# revert-after-export-deletes-key-of-new-host

- Found by an independent tester (a model).
- Symptom: A key that `fleet.yaml` did not state was pushed and exported. The revert deleted it on a new host whose image had the pushed value, or wrote twin's default.
- Cause: The other hosts' old values counted only for a key that `fleet.yaml` does not state, and the export states it.
- Fix: A stated value that a completed rollout has pushed counts as unstated there.
- Test: `TestExportDoesNotHideTheOldValueOfANewHostsImage`
