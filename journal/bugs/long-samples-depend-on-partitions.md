# long-samples-depend-on-partitions

- Found by: a tester of verdicts (a model).
- Symptom: With samples over a minute apart, digests and estimates depended on the engine and its partitions.
- Cause: `NewClock` listed five later elements of the window instead of six, so an autoscaler woke only if another service kept the block active.
- Fix: It lists all six.
- Test: `TestALongSampleOverwritesEveryElementOfTheWindow`, `TestVerdictsAreEqualOnEveryEngineAtEverySampleInterval`.
- Cost: Model version 8.
