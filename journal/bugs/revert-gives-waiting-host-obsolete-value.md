# revert-gives-waiting-host-obsolete-value

- Found by: an independent tester (a model).
- Symptom: a revert gave hosts the value from two rollouts before, which a later rollout could not run with. A regression of revert-spreads-value-of-failed-catch-up.md.
- Cause: the saved value of a host that had waited for a catch-up never expired.
- Fix: it applies only until the overwriting rollout completes, or the host gets another rollout's values.
- Test: `TestRevertGivesNoObsoleteValueToAHostThatOnceWaited`.
