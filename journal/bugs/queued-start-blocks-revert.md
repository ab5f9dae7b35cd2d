# queued-start-blocks-revert

- Found by: a tester of rollouts (a model).
- Symptom: A revert was refused because a rollout that had never started "has since changed" its key.
- Cause: `ListLocks` counted queued starts.
- Fix: A queued start holds no lock against a revert, and is admitted again afterwards.
- Test: the case of this name in `TestRulesOfRevertChains` of `test/pushsim`.
- Cost: None.
