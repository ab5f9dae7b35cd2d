# inferred-factor-out-of-range

- Found as a lead by an independent tester (a model), at a6dcb8e, and confirmed by the test.
- Got: A `multiply` that takes an inferred `autoscaler.target_cpu` above 1 exits with 3, not 2.
- Cause: Validation did not know inferred values.
- Fix: A local rehearsal resolves every target first. A server has no telemetry at submission, so there the rehearsal still ends as `incomplete`, with the same message.
- Test: TestAFactorThatTakesAnInferredValueOutOfRangeIsInvalidInput.
