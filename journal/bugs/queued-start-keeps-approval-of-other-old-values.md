# queued-start-keeps-approval-of-other-old-values

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: a queued start overwrote a value that the other owner's approval never named (also K115).
- Cause: consents had no scope, and were checked and deleted outside the start's decision.
- Fix: a consent names its risks, and that decision checks and consumes it. See [approvals-in-the-start-decision](../approvals-in-the-start-decision.md).
- Test: TestAQueuedStartNeedsItsOwnersAndItsRecordingAtItsTurn.
- Cost: see that entry.
