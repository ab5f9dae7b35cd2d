# catch-up-reload-is-not-retried

- Found by: an independent tester (a model).
- Symptom: one failed reload left a host unhealthy, and its catch-up stopped, until someone reloaded it.
- Cause: the agent repeated only the reloads of reverts and controllers, but a catch-up cannot reverse either.
- Fix: it also repeats a reload whose permit has only catch-up stages, which includes that of a new host. It reports the failure during the retry;
  otherwise the stage would only lack evidence, and the next one would start.
- Tests: `TestFailedReloadOfACatchUpIsRepeated`, `TestFailedReloadIsReportedDuringItsRetry`.
