# scaled-down-callee-hides-callers-harm

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: A callee that was scaled down with its demand is overloaded in the replay of the earlier hours. Its errors hide an overload of its caller, which passes.
- Cause: Only a control with half of its requests failing counted as unfaithful.
- Fix: A changed service that fails 1% of its requests in both runs without a fault is unverified. By itself, that made 26% of the benchmark's common-sense changes need an approval, so a change that ends a tenth of the errors is exempt.
- Test: TestErrorsOfAnUnfaithfulCalleeDoNotHideTheHarmOfItsCaller, TestAPartialReliefOfAPushedOverloadNeedsNoApproval.
