# lost-write-forgotten-with-agent-data

- Found by an independent tester (a model).
- Symptom: After a restore, an agent lost its data directory. The revert of a push over its lost write then gave the host the backup's value.
- Cause: Each report derived anew from the agent's disk that the value was a lost write.
- Fix: The ledger keeps that mark until the value changes.
- Limit: If the agent loses its disk before its first report, nothing tells the value from an image's.
- Test: `TestLostWriteOutlastsTheAgentsDiskButNoEdit`
- Expected failure of what remains: `TestLostWriteOutlastsAnErasureBeforeTheFirstReportAfterARestore` of `test/pushsim`.
