# concurrent-edit-is-overwritten

- Found by: an independent tester (a model), in the code.
- Symptom: another program's edit between the agent's read and the end of its write was lost.
- Cause: the write did not compare the file with what it had read.
- Failed attempt: a comparison just before the rename. It missed edits through an open descriptor, and edits of the copy while the inode was synced.
- Fix: both renames are exchanges, after which the displaced file is compared. The inode is compared under its lease. An edit undoes the step.
- Not covered: two edits on both sides of one exchange, and file systems without `RENAME_EXCHANGE`. Other programs take no lock.
- Tests: `TestWriteKeepsAnEditThatFollowedTheRead`, `TestEditDuringAWriteIsKept`.
- Expected failure of what remains: `TestEditOfTheCopyIsKeptWithoutRenameExchange` of `internal/push/configfile`.
