# A revert is not rehearsed if the later stages belong to a rollout that started earlier

- Found by an independent tester (a model).
- Trigger: no fault. A and B start and are halted. P completes. A and B are resumed, pass their stages on top of P, reach all hosts and are aborted. P is reverted.
- Got: exit 0 without a rehearsal. All hosts have the failing combination.
- Cause: internal/push/rollout/config.go:153 compares the order of the starts, not the time at which hosts got the values. Same kind as gate/revert-ignores-new-fleet-yaml.
- Fix: A start stores a digest of the other values of its services and the platform. The revert is rehearsed unless that digest is unchanged.
- Test: TestRevertNeedsVerdictsAfterAStageOfAnEarlierRollout.
- Rejected: a revision per service. It would also demand a worker after a later rollout was itself reverted.
