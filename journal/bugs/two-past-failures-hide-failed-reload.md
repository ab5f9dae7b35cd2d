# two-past-failures-hide-failed-reload

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: After two brief failures, the failed reload of a healthy canary reversed nothing.
- Cause: A crash loop excused a failed reload.
- Fix: Only a host that was down is excused.
- Test: `TestCrashLoopHidesNoCostAndNoFailedReloadOfTheCanary`.
- Cost: None measured.
