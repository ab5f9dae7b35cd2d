# halted-rollout-of-caller-blocks-reversal

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: An earlier, halted stage on a caller's only host kept a harmful version from reversing.
- Cause: Any open stage on a caller's host explained its failures.
- Fix: Only a later stage does.
- Test: `TestFailureAfterTheWriteOfAnotherRolloutWaitsForItsStage`.
- Cost: None measured.
