# stale-signals-pass-stages

- Found by a tester (a model), in the documentation of Prometheus.
- Symptom: The source of federated recording rules stalls before a push. A value that fails half of the requests reaches all hosts.
- Cause: An instant query repeats the last sample for five minutes. Warnings of partial results were dropped too, and a reading could precede the apply.
- Fix: See [stage-evidence](../stage-evidence.md).
- Tests: TestOnlySamplesFromAfterTheApplyAreEvidence, TestPartialResultIsAnError, TestStagePassesOnlyOnAReadingFromTheEndOfItsBake, TestOldHealthCheckAnswersNoSurvey.
