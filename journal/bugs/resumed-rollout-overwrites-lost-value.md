# resumed-rollout-overwrites-lost-value

- Found by: a tester of restores and upgrades (a model).
- Symptom: After a restore, a rollout that ran at the backup overwrote a later rollout's value of its key.
- Cause: A forward stage overwrites the drift in its keys.
- Fix: The rollout waits, and its restored stage gets no judgement, while a connected host has a lost value in its keys.
- Test: the case of this name in `TestRolloutsOfABackupOverwriteNoLostValue` of `test/pushsim`.
- Cost: An operator must abort or supersede that rollout.
