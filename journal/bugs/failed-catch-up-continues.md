# failed-catch-up-continues

- Found by: an independent tester (a model).
- Symptom: once the host that had failed a catch-up stage disconnected, the next stage started.
- Cause: a disconnected host counted only as lost.
- Partial fix: it counts as failing if its record in the ledger is unhealthy, for an hour from its stage.
- Open: after that hour the catch-up continues, because no command resumes it if the host is gone for good. An excess of errors or CPU is not in the
  record, and ends with the connection.
- Tests: `TestFailedCatchUpWaitsForItsDisconnectedHostToRecover`; expected failure: `TestFailedCatchUpStaysStoppedWithoutItsHost`.
