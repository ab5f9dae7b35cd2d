# approved-harm-needs-approval-again

- Found by: a developer (a model), with `BenchmarkAgedFleet` of internal/bench/accuracy.
- Symptom: After 1,022 pushes, 28 of 150 common-sense changes needed an approval, and 8 without the references. 17 named the same harm of one service in a zone loss: 20 margins from earlier pushes, to which each change added half a margin in one of 32 pairs.
- Cause: A reference tests every subject whose pairs sum to any excess. An approval moves no reference, so harm that was approved once was charged to each later change that differed for its victim by chance.
- Fix: `isInheritedHarm`. A reference asks for no approval if the earlier pushes alone exceed two margins, the change does not load the service, and its own part is below two standard errors and in at most half of the pairs. The same 150 changes now need 11 approvals.
- Test: `TestAChangeNeedsNoApprovalOfHarmThatItOnlyInherits`.
- Cost: Once such harm exceeds two margins, steps that look like chance can raise it without a further approval, until it fails a scenario. No run is added or saved.
