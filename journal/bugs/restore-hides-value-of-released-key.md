# restore-hides-value-of-released-key

- Found by: a tester of restores and upgrades (a model).
- Symptom: A lost rollout's value of a released key was no drift.
- Cause: `Host.Released` excused every write of the path.
- Fix: The first report after a restore excuses only the values that the record has.
- Test: the case of this name in `TestAdoptionEndsTheDriftOfARestore` of `test/pushsim`.
- Cost: A value that was adopted from a lost rollout and then released is drift once more after a second restore.
