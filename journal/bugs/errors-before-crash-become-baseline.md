# errors-before-crash-become-baseline

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: A fix with 10% errors completed, because the hosts had failed 9% just before their crash.
- Cause: The search stopped at the first rate below a tenth.
- Fix: It takes the lowest of five such rates, at doubling ages.
- Test: `TestHostsThatWereDownGetTheirErrorRateFromBeforeTheOutage`.
- Cost: None measured.
