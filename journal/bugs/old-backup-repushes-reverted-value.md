# old-backup-repushes-reverted-value

Found by an independent tester (a model). A backup of bc927a7 held a rollout that was reverted later. After its restore no drift showed, and the resume gave all hosts the value at once.

- Cause: the backup has no values of hosts, so each one joined as new, and an original that the agent had written back counted as no write. Any backup did that to a host that joined after it.
- Fix: in a restored ledger, such a write is drift.
- Test: `TestRevertAfterTheBackupIsDriftOnAHostThatTheBackupLacks`
