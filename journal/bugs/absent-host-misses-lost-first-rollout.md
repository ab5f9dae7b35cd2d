# absent-host-misses-lost-first-rollout

- Found by: a tester of the push's fixes (a model), at 0aa80a83.
- Symptom: A host missed a key's first rollout, which a restore then lost. After the adoption it kept its old value, neither behind nor drifted.
- Cause: Own values yield only to a value with a source or limits, and the restored ledger knew no rollout of the key.
- Fix: A first default that a lost rollout has written gets limits (`markLostDefaults`).
- Test: `TestHostThatMissedALostFirstRolloutGetsItsAdoptedValue`
- Cost: Such hosts catch up one at a time, because the lost budget is unknown.
