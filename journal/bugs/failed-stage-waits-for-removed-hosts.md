# A rollout waits forever for the removed hosts of a stage that failed once

- Found by an independent tester (a model).
- Trigger: 6 of 8 hosts have the value, and the last stage fails on one recording. The cause is removed, and a scale-down removes the other 2 hosts. Four recordings follow.
- Got: it stays `running`, waits for "the hosts of stage 1", and keeps its locks. Every existing host has the value.
- Cause: internal/push/rollout/planner.go, planFinish waits while StageFailure is set. Only a proposed stage is rehearsed and clears it, and there is no host to propose.
- Fix: Once no recorded host is missing, the completion is rehearsed instead of the failed stage, and must pass on two recordings.
- Test: TestFailedStageWithoutHostsIsRehearsedAsACompletion.
