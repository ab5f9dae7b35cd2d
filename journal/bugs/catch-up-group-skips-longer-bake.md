# catch-up-group-skips-longer-bake

- Found by: an independent tester (a model). A regression of merged catch-ups.
- Symptom: hosts got a rollout's value at the shorter bake of another rollout that shared a key.
- Cause: the member with the smallest budget also supplied the bake.
- Fix: the host's report carries the group's longest bake, and the ledger keeps it until the catch-up ends (version 3).
- Later: a catch-up still had only its first rollout's error limit. `mergeLimits` now takes the lowest, also for callers (`TestCatchUpHasTheLowestErrorLimitOfItsRollouts`).
- Test: `TestMergedCatchUpUsesTheLongestBake`.
