# approver-sees-highest-value-not-harm

- Found by a tester of the console (a model), at 60fe4f96.
- Got: an approver was shown "2.63% instead of 2.62%" for a change that raised failed requests from 1.23% to 1.65%.
- Cause: a verdict and its report each kept the highest value, which is that of the worst fault.
- Fix: both keep the largest increase.
- Test: TestAnApproverSeesTheLargestIncrease.
- Cost: model version 8.
