# step-ignores-approval

- Found by: a reader of the manual's limits (K25).
- Got: Argo Rollouts or Flagger got every step of a version whose review needed an approval that nobody had given, unless the webhook gated the namespace.
- Cause: A step checked the review's verdicts, the halts and the budget.
- Fix: The first step needs the approval, unless the webhook has admitted the edit. Later steps do not, because an approval expires, and a later recording may have the new version.
- Test: `TestTheFirstStepNeedsTheApprovalOfItsReview`.
- Cost: One more check of the gate for each first step.
