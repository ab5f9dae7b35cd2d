# renamed-zone-escapes-key-lock

- Found by an independent tester (a model).
- Trigger: A rollout to `zone-a` runs, a new region renames the zone, and a second change sets the same key in `east/zone-a`.
- Got: Both rollouts run on the same key and hosts.
- Cause: Locks, and the check of a revert against later values, compared stored zone names.
- Fix: From ledger version 3, a name with a region overlaps the same name without one.
- Test: TestRenamedZoneKeepsItsLock, TestLaterValueOfARenamedZoneRefusesARevert.
