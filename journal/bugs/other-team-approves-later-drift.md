# other-team-approves-later-drift

- Found by a tester of access control (a model), at 60fe4f96.
- Got: a member of one team approved a push over another team's later manual fix.
- Cause: consents had no scope, and were checked and deleted outside the start's decision.
- Fix: a consent names its risks, and that decision checks and consumes it. See [approvals-in-the-start-decision](../approvals-in-the-start-decision.md).
- Test: TestAnApprovalCoversNoLaterDrift.
- Cost: see that entry.
