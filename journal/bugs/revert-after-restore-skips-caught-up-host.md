# revert-after-restore-skips-caught-up-host

- Found by: a tester of the operator's tools (a model). A search of random histories with absent hosts and two restores then found the variants.
- Symptom: A host missed the first rollout of a key, and caught up after the backup. After the restore, a revert left it the pushed value. In the variants, the resume overwrote its edit, its value of a lost rollout, or the value that a lost revert had restored.
- Cause: The backup's record lacked the key, so the first report made whatever the host held its own value, and the host seemed behind.
- Fix: If the agent has written the key, the host's own value is the one from before that write, and each difference from the backup is drift. So is a value of a host that seems behind, if another host has it from a lost write.
- Tests: `TestHostThatCatchesUpAfterTheBackupKeepsItsOwnValue`, `TestLostWriteInAKeyThatTheHostHadNotReportedIsDrift` and `TestRepeatedRestoresOfARandomHistoryLoseNoValue` of `test/pushsim`. That search passed 400 seeds once; 8 had failed.
- Cost: In a ledger that was ever restored, the report of a host that is behind visits the hosts of its service.
