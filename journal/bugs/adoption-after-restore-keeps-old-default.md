# adoption-after-restore-keeps-old-default

- Found by: a tester of restores and upgrades (a model).
- Symptom: An adoption after a restore left the old default, which every later host got.
- Cause: The backup's terminated hosts voted, because its newest recording lists them.
- Fix: `hasVote`: a host votes only if it is connected or has reported since the restore.
- Test: the case of this name in `TestAdoptionEndsTheDriftOfARestore` of `test/pushsim`.
- Cost: None.
