# join-under-halt-applies-half-of-a-change

- Found by: an independent tester (a model).
- Symptom: a new host got one key of a change, but not the other, which a halted rollout had replaced.
- Cause: its keys were permitted one by one.
- Fix: while a new host or a controller's agent lacks a halted rollout's value, it gets only reverts.
- Cost: until the resume or the revert, a new host runs its image's config. `twin status` names it.
- Test: `TestHaltKeepsLaterValuesFromAHostThatLacksItsRollout`.
