# A zone's own old and new value are neither shown by a rehearsal nor bound at the start

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. `zone-a` has a pushed `max_backends: 160`, and the service 320. `multiply` by 1.5 is rehearsed and approved. The zone's rollout is reverted, and the rehearsal is started.
- Got: `edits` shows only 320 to 480. The start rehearses again and uses the approval, and the hosts of `zone-a` get 480.
- Cause: internal/rehearsal/verdict/analysis.go:107 lists only the zones that the change names. internal/push/mix/edits.go:176 compares only the current edits, so it misses a rehearsed zone edit that no longer exists.
- Fix: A start compares the edits in both directions, and `edits` lists each zone with its own value. `max_backends` can no longer have zones, so the case was rerun with `concurrency`.
- Test: TestStartNoticesThatAZoneHasLostItsOwnOldValue, and TestOldValueOfAZoneIsShownAndBoundByAnApproval on real processes.
