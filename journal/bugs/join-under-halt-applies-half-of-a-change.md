# join-under-halt-applies-half-of-a-change

- Found by: an independent tester (a model).
- Symptom: a new host got one key of a change, but not the other, which a halted rollout had replaced.
- Cause: its keys were permitted one by one.
- Fix: while a new host or a controller's agent lacks a halted rollout's value, it gets only reverts and the config from before that rollout.
- First attempt: no value at all. See halt-and-scale-up-deadlock-fix.md.
- Test: `TestHaltKeepsLaterValuesFromAHostThatLacksItsRollout`.
