# error-spike-at-start-hides-errors

- Found by: an independent tester (a model).
- Symptom: A value that failed 30% of requests passed.
- Cause: An ended spike stayed the baseline.
- Fix: Baselines fall by the recovery of the unlisted hosts. A service without such hosts keeps its baseline.
- Test: `TestEndedErrorSpikeLeavesTheBaseline`.
