# outgrown-limit-hides-mixed-steps (open)

- Found by a developer (a model), as the remainder of outgrown-baseline-hides-small-steps.
- Trigger: A service has outgrown its baseline's `memory_limit`. Steps of `cpu_cost` are followed by steps of `replicas`.
- Got: Each key may use up the margin by itself.
- Cause: The full baseline is in an outage, so only the per-key baseline charges anything.
- Attempts: That fix moves outgrown sizes and adds the per-key charge, which is not enough here. Leaving every raised limit out of the baseline was not tried.
- Test: TestStepsOfDifferentKeysAddUpBehindAnOutgrownMemoryLimit, an expected failure.
