# lost-write-forgotten-with-agent-data

- Found by an independent tester (a model).
- Symptom: After a restore, an agent lost its data directory. The revert of a push over its lost write then gave the host the backup's value.
- Cause: Each report derived anew from the agent's disk that the value was a lost write.
- Fix: The ledger keeps that mark until the value changes.
- Test: `TestLostWriteOutlastsTheAgentsDiskButNoEdit`
- Remainder: If the agent lost its disk before its first report, the value passed for an image's.
- Fix: A new file's value is drift if another host of the service has it from a lost rollout. `TestLostWriteOutlastsAnErasureBeforeTheFirstReportAfterARestore` of `test/pushsim` shows it.
  Each later report repeats that check, so the order of the reports does not matter: `TestErasedAgentThatReportsFirstAfterARestoreKeepsItsLostWrite`.
- Limit: If no such host has reported before the resume, nothing in the cluster knows the value.
