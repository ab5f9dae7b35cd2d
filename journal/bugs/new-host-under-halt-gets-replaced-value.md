# new-host-under-halt-gets-replaced-value

- Found by: an independent tester (a model).
- Symptom: under the halt of an unrelated completed rollout, new hosts got values that a later one had replaced. A regression of halt-and-scale-up-deadlock-fix.md.
- Cause: they got the whole config from before the halted rollout.
- Fix: if that config has such a value, they get nothing until the halted rollout is resumed, reverted or replaced.
- Rejected: the later values without the halted ones. No rehearsal has that config.
- Test: `TestHaltGivesANewHostNoValueThatAnotherRolloutReplaced`.
