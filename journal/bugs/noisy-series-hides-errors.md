# noisy-series-hides-errors

- Found by: an independent tester (a model), in the code.
- Symptom: steady errors on one port of a host hid an equal increase on another.
- Cause: a host's error rate was the largest of its series at each time.
- Fix: each series is compared with its own past, and the largest increase counts.
- Test: `TestSteadyErrorsOfOneSeriesHideNoIncreaseInAnother`.
