# The revert of another rollout does not count as a change of the service

- Found by an independent tester (a model).
- Trigger: no fault. A, X and B complete; X needs A or B. A is reverted (rehearsed, passes), and then B.
- Got: exit 0 without a rehearsal. The committed config fails the required scenario.
- Cause: internal/push/rollout/config.go:148 finds only settings that were added later; UncommitSettings leaves no revision. Same kind as gate/revert-ignores-new-fleet-yaml.
- Fix: See revert-ignores-earlier-started-rollout.md.
- Test: TestRevertNeedsVerdictsAfterTheRevertOfAnEarlierRollout.
