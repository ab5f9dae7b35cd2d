# concurrent-edit-is-overwritten

- Found by: an independent tester (a model), in the code.
- Symptom: another program's edit between the agent's read and the end of its write was lost.
- Cause: the write did not compare the file with what it had read.
- Failed attempt: a comparison just before the rename. It missed edits through an open descriptor, and edits of the copy while the inode was synced.
- Fix: both renames are exchanges, after which the displaced file is compared. The inode is compared under its lease. An edit undoes the step.
- Tests: `TestWriteKeepsAnEditThatFollowedTheRead`, `TestEditDuringAWriteIsKept`.
- Remainder: Without `RENAME_EXCHANGE`, the copy was replaced unseen, with every edit that it had got while the inode was synced.
- Fix: A hard link keeps the displaced copy, so the same comparison follows (`swapNames`, `TestEditOfTheCopyIsKeptWithoutRenameExchange`). Cost: two more system calls on those file systems.
- Not covered: two edits on both sides of one exchange, or a rename between that link and the next system call. Linux has no conditional rename, and other programs take no lock.
