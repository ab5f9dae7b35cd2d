# second-revert-forgets-missed-rollback

- Found by: a tester of rollouts (a model).
- Symptom: A host that had missed a rollback needed a worker for it after a later rollout of the key was reverted.
- Cause: `recordLastPush` replaced the withdrawn values of the path.
- Fix: `LastPush.EarlierReverts` keeps each revert with its own source while a host may have its values. A completion suspends it, and the revert of that completion ends the suspension.
  The first fix merged the values into one list, which a completion cleared. `TestRulesOfMissedRollbacks` showed that to be wrong.
- Test: the case of this name in `TestRulesOfRevertChains` of `test/pushsim`, and that seeded search.
- Cost: Up to 16 earlier reverts are stored for each path. A host that has missed an older one needs a catch-up.
