# The revert of a completed rollout loses an aborted rollout's value

- Found by an independent tester (a model).
- Trigger: A is aborted with `mode: fix` on 2 of 4 hosts. B sets `mode`, completes, and is reverted.
- Got: all have `old`. A still reports `updated_host_count: 2`. If B covers only some of A's keys, the hosts keep half of A.
- Cause: internal/push/rollout/config.go, CommitSettings deletes the covered settings of all layers, but ListCoveredAdoptions saves only adopted layers for the revert.
- Fix: A completion saves the aborted layers and the corrections that it covers, and its revert restores them for the hosts that have not left those rollouts.
- Test: TestRevertRestoresTheValueOfAnAbortedRollout, TestRevertRestoresTheCorrectionOfAnEarlierRevert, and TestHostFilesFollowAnIndependentModel, in which 84 of 200 seeds had failed.
