# past-error-spike-excuses-costly-version

- Found by: a tester of recovery (a model). A regression of [another fix](emergency-return-reversed-for-cpu.md).
- Symptom: A dependency made all hosts fail requests, and recovered just before a rollout. A version at 1.33 times the CPU completed, and one at 1.6 stayed on all hosts.
- Cause: The query's range still held the spike at the start of each stage, and `AdjustPastCPU` credited its end to the value.
- Fix: `LowerBaselines`, which already applied to the rate at the start of the rollout, also applies to that at the start of the stage. Only the fall beyond that of the hosts without the value excuses CPU. That left a single host completing, so `omitEndedSpikes` also reads the last quarter of a bake before the stage.
- Test: TestErrorsThatEndWithoutTheValueExcuseNoCPU, TestStageStartErrorRateOmitsASpikeThatHasEnded.
- Cost: One copy of a service's evidence for each judgement. One more evaluation of the queries for each reading, if a host failed a tenth of its requests at the start of the stage.
- A first stage of all hosts had [a fix of its own](costly-value-waits-after-error-spike.md).
