# interrupted-start-keeps-approvals

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: after a leader change during a start, an owner's approval served a second one.
- Cause: consents had no scope, and were checked and deleted outside the start's decision.
- Fix: a consent names its risks, and that decision checks and consumes it. See [approvals-in-the-start-decision](../approvals-in-the-start-decision.md).
- Test: TestACommandIsRefusedOnceItsPremisesAreOutdated, TestNoRehearsalLetsAProposerApproveTheChange.
- Cost: see that entry.
