# last-stage-passes-without-evidence

- Found by: an independent tester (a model).
- Trigger: Both hosts of the last stage (2 of 8) hang right after they confirm the value (SIGSTOP).
- Got: The rollout is `complete`. `rollout show` prints `hosts_without_evidence` 1 and `lost_hosts` 1 (allowed: 0.5), "8 of 8 hosts, 0 unhealthy", and names no host.
- Cause: internal/push/rollout/planner.go:181 finishes if isProven, for which evidence.go:103 also counts the hosts of earlier stages. docs/reference/stages.md has no such exception.
- Fix: `isProven` also needs half of the last stage. Deleting it would reverse on unwritable hosts.
- Test: `TestLastStageNeedsItsOwnEvidence`.
