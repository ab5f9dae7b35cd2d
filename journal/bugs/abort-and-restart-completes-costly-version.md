# abort-and-restart-completes-costly-version

- Found by: a tester of the operator's tools (a model), at 47b591d7.
- Symptom: The completion of an outage's fix waited at three times the CPU. After an abort, the same change with its envelope of 1.2 completed at once.
- Cause: A rollout whose hosts all have its values needs no stage, so nothing compared the envelope with the measurement.
- Fix: Such a start is refused if the aborted rollout's last `cpu_cost` check had failed, and exceeds the new envelope by more than the tolerance of that check.
- Test: `TestStartWithoutAStageNeedsAnEnvelopeForTheMeasuredCost`
- Cost: None. Another version of the same cost is still measured against the held one.
