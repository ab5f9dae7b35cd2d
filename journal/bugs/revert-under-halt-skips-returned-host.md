# revert-under-halt-skips-returned-host

- Found by: a tester of rollouts (a model).
- Symptom: Under a fleet-wide halt, a repeated revert exited with 0, and left a returned host on the bad value.
- Cause: `RevertRollout` returned early for a reverted rollout, before it recorded the overridden halts.
- Fix: It records them for that status too.
- Test: the case of this name in `TestRulesOfRevertChains` of `test/pushsim`.
- Cost: None.
