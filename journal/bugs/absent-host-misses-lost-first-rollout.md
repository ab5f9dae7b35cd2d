# absent-host-misses-lost-first-rollout

- Found by: a tester of the push's fixes (a model), at 0aa80a83.
- Symptom: A host missed a key's first rollout, which a restore then lost. After the adoption it kept its old value, neither behind nor drifted.
- Cause: Own values yield only to a value with a source or limits, and the restored ledger knew no rollout of the key.
- Failed attempt: giving the adopted default limits, so that such hosts catch up. That also overwrote edits of the lost value, which `TestRestoreOfARandomHistoryChangesNoFile` found.
- Fix: In its first report after the restore, another value of an adopted key is drift (`reconcileMissedAdoptions`).
- Test: `TestHostThatMissedALostFirstRolloutShowsDrift`
- Cost: An operator must correct or adopt that value, also if it was the host's own.
