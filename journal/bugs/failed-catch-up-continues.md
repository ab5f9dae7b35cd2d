# failed-catch-up-continues

- Found by: an independent tester (a model).
- Symptom: once the host that had failed a catch-up stage disconnected, the next stage started.
- Cause: a disconnected host counted only as lost.
- First fix: it counted as failing for an hour if its record was unhealthy. No command could continue the catch-up, hence the hour. An excess of
  errors or CPU is not in the record, and still ended with the connection.
- Fix: the checkpoint keeps each confirmed excess (version 3) until most of its hosts are known to pass, or an operator resumes the rollout.
- Rejected: a halt by the gate, which would also keep the committed config from new hosts. A catch-up that no host waits for still ends after an hour:
  it would otherwise widen the limits of all later catch-ups of its service. A host that returns after that starts a new one, with the same budget and checks.
- Tests: `TestFailedCatchUpStaysStoppedWithoutItsHost`, `TestCatchUpRemembersTheErrorsOfADisconnectedHost`, `TestResumeContinuesAFailedCatchUp`.
