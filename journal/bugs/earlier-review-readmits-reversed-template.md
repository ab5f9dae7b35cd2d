# earlier-review-readmits-reversed-template

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A second review from before the reversal admitted the reversed template again.
- Cause: Only the rollouts of the newest review were searched.
- Fix: A reversal of any review of the edit refuses all reviews from before its end.
- Test: `TestStagesUnderDisturbances/added-pods`.
- Cost: One read of the ledger for each review of the edit.
