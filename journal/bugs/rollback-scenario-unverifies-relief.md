# rollback-scenario-unverifies-relief

- Found by an independent tester (a model), in the fixes of the verdicts after a6dcb8e.
- Got: A relief of a pushed overload needs an approval.
- Cause: `rollback` takes the relief back, so its candidate keeps the errors. The first test ran only `steady-state`.
- Fix: Only a deployed scenario judges a relief.
- Test: TestAPartialReliefOfAPushedOverloadNeedsNoApproval.
