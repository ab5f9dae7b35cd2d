# concurrent-approvals-open-no-gate

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: two simultaneous approvals left the change unapproved, and off the list.
- Cause: consents had no scope, and were checked and deleted outside the start's decision.
- Fix: a consent names its risks, and that decision checks and consumes it. See [approvals-in-the-start-decision](../approvals-in-the-start-decision.md).
- Test: TestAConsentCoversOnlyTheShownRisksOfItsOwner; there is no longer a second record to miss.
- Cost: see that entry.
