# two-past-failures-disable-cpu-check

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: After two brief failures, a version with three times the CPU reached all hosts.
- Cause: Two failures made a crash loop, which dropped the canary's CPU reading.
- Fix: A loop needs three failures, and ends after one period. The canary is compared with its CPU from before the loop.
- Test: `TestCrashLoopHidesNoCostAndNoFailedReloadOfTheCanary`.
- Cost: None measured.
