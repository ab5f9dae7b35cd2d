# relief-of-replay-errors-hides-harm

- Found by an independent tester (a model), in the fixes of the verdicts after a6dcb8e.
- Got: A change that makes fewer calls relieves an overload that only the replay has, and its other harm passes.
- Cause: Any relief exempted a service from the rule on errors without a fault.
- Fix: A relief counts only if earlier pushes explain the errors, and they do not come from a deviating callee.
- Test: TestAReliefOfTheReplaysOwnErrorsNeedsAnApproval.
