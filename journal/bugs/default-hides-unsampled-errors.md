# default-hides-unsampled-errors

- Found by: a tester (a model), as a lead. It was reproduced on a real VictoriaMetrics.
- Symptom: With `errors default 0`, a host whose error series had no sample since the apply counted as measured, with no errors.
- Cause: twin removes such a series from the left side, and only `or` was kept from replacing it.
- Fix: The result of `default` omits the series that await a sample, and its right side does not stand for a left side that has only those.
- Test: `TestVictoriaMetricsGivesTheSameEvidence`.
- Cost: The store evaluates the left side of each `default` several times.
