# abort-and-restart-completes-costly-version

- Found by: a tester of the operator's tools (a model), at 47b591d7.
- Symptom: The completion of an outage's fix waited at three times the CPU. After an abort, the same change with its envelope of 1.2 completed at once.
- Cause: A rollout whose hosts all have its values needs no stage, so nothing compared the envelope with the measurement.
- Fix: Such a start is refused if the aborted rollout's last `cpu_cost` check had failed, and exceeds the new envelope by more than the tolerance of that check.
- Test: `TestStartWithoutAStageNeedsAnEnvelopeForTheMeasuredCost`
- Cost: None.
- Variant: With `--supersede`, or after an abort, another version of the same cost measured 0.99 against the held one, and completed. Its verdicts assume the recording's CPU, because they omit the cost of the values that it replaces.
- Its fix: A rollout stores where its agents find the CPU from before the outage (`CPUBaseline`). An abort leaves that with the service while hosts have its values, and a rollout that replaces them must fit its envelope against it. That also covers a fix that is superseded halfway, and chains of them.
- Rejected: multiplying the two measured factors. A cheap replacement without a CPU measurement would wait for good.
- Its test: `TestReplacementOfACostlyFixKeepsItsBaseline` of `test/stagesim`.
- Its cost: For a day, the completion of such a replacement also waits while the demand is over 15% above that before the outage, as the first fix's would.
