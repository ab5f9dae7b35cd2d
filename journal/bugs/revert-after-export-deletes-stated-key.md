# revert-after-export-deletes-stated-key

- Found by an independent tester (a model), in the unreleased fix of [revert-after-export-deletes-key-of-new-host](revert-after-export-deletes-key-of-new-host.md).
- Symptom: A stated built-in key was pushed and exported, and all hosts moved to another service. The revert deleted the key on new hosts whose image had the pushed value.
- Cause: After an export the rollout's old value counted as the model's default, and no other host showed the real one.
- Fix: It is discarded only if another host shows one.
- Test: `TestNewHostGetsTheStatedOldValueAfterAnExportIfNoOtherHostShowsOne`
