# step-budget-uses-recorded-pod-count

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A step of 10 pods passed under a budget of one.
- Cause: The budget was a share of the recorded size.
- Fix: The request has the current size and the pods of the step. The larger size counts.
- Test: `TestStepBudgetCountsTheCurrentPods`.
- Cost: None.
