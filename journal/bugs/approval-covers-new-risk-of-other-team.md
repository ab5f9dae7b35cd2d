# approval-covers-new-risk-of-other-team

- Found by a tester of access control (a model), at 60fe4f96.
- Got: one team's approval opened the gate for another team's unverified key that only the start's rehearsal found.
- Cause: consents had no scope, and were checked and deleted outside the start's decision.
- Fix: a consent names its risks, and that decision checks and consumes it. See [approvals-in-the-start-decision](../approvals-in-the-start-decision.md).
- Test: TestAConsentCoversOnlyTheShownRisksOfItsOwner.
- Cost: see that entry.
