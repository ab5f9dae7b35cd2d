# A leader change clears a `lost_hosts` excess, and the rollout continues

- Found by an independent tester (a model).
- Trigger: 16 of 18 updated hosts, all of earlier stages, vanish during a bake. The rollout pauses at 88.9%. The leader of three servers is killed.
- Got: the stage passes, and the next one updates further hosts.
- Cause: internal/push/rollout/evidence.go:150 counts a loss only if observedHost.stageCount is current. That is not in the checkpoint; a new leader starts with -1 (internal/push/rollout/tracker.go:99).
- Fix: The checkpoint counts the hosts that were absent at the start of the stage. A new leader takes any further ones as lost in it.
- Test: TestNewLeaderKnowsInWhichStageHostsWereLost.
