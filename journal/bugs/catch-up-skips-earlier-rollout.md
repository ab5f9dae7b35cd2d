# catch-up-skips-earlier-rollout

- Found by: an independent tester (a model).
- Symptom: reimaged hosts got a later rollout's value without an earlier one's.
- Cause: any catch-up stage that listed a host permitted its keys, and a halted rollout was skipped.
- Fix: a host is listed and permitted only in the catch-up that it asks for. It asks for no completed rollout that follows a halted one which it lacks.
- Test: `TestReimagedHostLeavesTheCatchUpOfALaterRollout`, `TestHaltKeepsLaterValuesFromAHostThatLacksItsRollout`.
