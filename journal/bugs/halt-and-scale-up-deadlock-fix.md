# halt-and-scale-up-deadlock-fix

- Found by: an independent tester (a model).
- Symptom: under the halt of a completed rollout, new hosts stayed down and used up the budget of its fix. A regression of join-under-halt-applies-half-of-a-change.md.
- Cause: they got no value at all, not even older ones that they needed.
- Fix: they get the committed config from before the halted rollout.
- See also halt-of-older-rollout-deadlocks-fix.md.
- Test: `TestHaltKeepsLaterValuesFromAHostThatLacksItsRollout`.
