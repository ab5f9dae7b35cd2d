# scan-ends-before-its-time-limit

- Found by: a tester of the core.
- Symptom: A scan with a time limit of an hour ended `incomplete` after ten minutes without workers.
- Cause: Each step of a search had the timeout of a playback, which includes its time in the queue.
- Fix: That timeout applies only if the caller has no deadline.
- Test: `TestAnalysisWaitsUntilItsCallersDeadline` of `internal/cluster/dispatch`. Cost: none.
