# kill-during-write-detaches-inode

- Found by: an independent tester (a model).
- Symptom: After a kill, hard links got no further value.
- Cause: The next write deleted the real inode's temporary name.
- Fix: The next write or reload restores the inode.
- Test: `TestWriteAfterACrashRestoresTheInode`.
