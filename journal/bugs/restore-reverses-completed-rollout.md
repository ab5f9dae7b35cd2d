# restore-reverses-completed-rollout

- Found by: a tester of restores and upgrades (a model).
- Symptom: A rollout that had completed after the backup was reversed on every host: "gave no evidence".
- Cause: The backup's stage was judged on its own host, which had left, and no host lacked the value to repeat it.
- Fix: `RepeatRestoredStage` replaces that stage by one of the connected hosts that have the values.
- Test: the case of this name in `TestRolloutsOfABackupOverwriteNoLostValue` of `test/pushsim`.
- Cost: One more bake.
