# halt-and-scale-up-deadlock-fix

- Found by: an independent tester (a model).
- Symptom: under the halt of a completed rollout, new hosts stayed down and used up the budget of its fix. A regression of join-under-halt-applies-half-of-a-change.md.
- Cause: they got no value at all, not even older ones that they needed.
- Fix: they get the committed config from before the halted rollout.
- Not covered: hosts that need a value from after the halted rollout stay down, and count against `max_service_percent`. Revert or resume it, or stop their agents.
- Test: `TestHaltKeepsLaterValuesFromAHostThatLacksItsRollout`.
