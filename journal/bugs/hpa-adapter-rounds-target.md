# hpa-adapter-rounds-target

- Found by: a developer (a model), by reading.
- Got: The adapter scaled to 1% for a target of 0.25% or 1.4%.
- Cause: It passed a fraction of the capacity as a whole percent of the request. Its declared resolution of 1% also rounded such a CPU value to 0.
- Fix: The adapter scales the target and the CPU by one factor. A declared resolution shrinks with a target below 10%, as the stock autoscaler's does.
- Test: `TestTargetNeedNotBeAWholePercent`, `TestSignalStepShrinksWithALowTarget`.
