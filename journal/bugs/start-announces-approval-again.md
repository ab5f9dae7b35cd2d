# start-announces-approval-again

- Found by a tester of access control (a model), at 60fe4f96.
- Got: the webhook asked again for the approval of a change that was starting.
- Cause: a start's rehearsal looked like a new change of the starter.
- Fix: it stores the risks that were approved, and only further ones are announced or listed.
- Test: TestNoRehearsalLetsAProposerApproveTheChange.
- Cost: none.
