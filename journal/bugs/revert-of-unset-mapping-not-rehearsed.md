# The revert of `unset: [MAPPING]` is rehearsed as a change that restores nothing

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. `unset: [cache]` removes `cache.preload_seconds`, which has an effect on `startup_time`. A later rollout shortens `repair.startup_grace`. The first is reverted.
- Got: the revert passes, and 8 of 8 hosts get the failing combination.
- Cause: internal/push/mix/edits.go:92 finds no old value for a mapping, whose members are separate keys. Line 259 therefore inverts `unset: [cache]` to `unset: [cache]`, while the agents restore the members.
- Fix: A start records the members that it removes, and the inverse restores them.
- Test: TestInverseOfARemovedMappingRestoresItsMembers.
