# concurrent-edit-is-overwritten

- Found by: an independent tester (a model), in the code.
- Symptom: another program's edit between the agent's read and its write was lost.
- Cause: the write did not compare the file with what it had read.
- Fix: it does, just before the rename, and is otherwise repeated after a second.
- Not covered: an edit between that comparison and the rename, or while the inode is synced. Linux has no conditional rename, and other programs take no lock.
- Test: `TestWriteKeepsAnEditThatFollowedTheRead`.
