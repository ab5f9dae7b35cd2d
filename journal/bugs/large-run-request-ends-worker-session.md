# large-run-request-ends-worker-session

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: A verdict needs replicates whose runs have megabytes of JSON.
- Got: The leader ends the worker's session on each oversized frame, and other rehearsals lose attempts.
- Cause: All requests of a task went in one message, and nothing bounded a message by the receiver's frame limit.
- Fix: A message lists a window of the requests, and large runs are compressed. An oversized result fails its own task. A worker accepts any assignment that the ledger can hold.
- Test: TestLargeRunRequestsReachTheLeaderInSeveralMessages, TestOversizedResultFailsOnlyItsTask, TestLargeRunIsCompressed.
