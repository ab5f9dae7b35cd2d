# halt-restarts-failed-merged-catch-up

- Found by: an independent tester (a model). A regression of merged catch-ups.
- Symptom: a merged catch-up failed on one host. After a halt of the rollout that showed the failure, four more hosts got the failing value.
- Cause: only the member with the smallest budget records the stage. Once it was halted, the other member started its own catch-up.
- Fix: the ledger keeps the members in `Rollout.MergedRollouts` (version 3). They start no forward stage until that catch-up ends.
- Rejected: waiting only while that rollout is halted or waits for recovery. Neither holds just after a resume.
- Not covered: a revert of the rollout that shows the failure ends its catch-up, and so releases the other members.
- Tests: `TestCatchUpWaitsForTheStageThatIncludesItsValues`, `TestMergedCatchUpRecordsItsMembersUntilItEnds`.
