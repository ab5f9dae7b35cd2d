# revert-waits-silently

- Found by: two testers of upgrades (models), as leads.
- Symptom: The revert of an ended rollout blocked without a word, with under 1 GiB free on every server, and with new servers and old workers.
- Cause: It needs a rehearsal, and so a derived snapshot and a worker of the new model version. The rollout's document dropped the gate's obstacle, and the command printed nothing.
- Fix: The snapshots of a revert may use three quarters of the ledger's reserve. The document has the obstacle, and the command prints it. The guide upgrades some workers before the servers, so that each release has one.
- Tests: `TestRollbackMayUseMostOfTheReservedSpace` of `internal/store/blobstore`; `TestRevertNamesTheWorkersThatItWaitsFor` and `TestRevertIsRehearsedAndImportsContinueDuringARollingUpgrade` of `test/gate`.
- Cost: The ledger's reserve can shrink to 256 MiB.
