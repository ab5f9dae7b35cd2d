# full-disk-tears-mounted-file

- Found by: an independent tester (a model).
- Symptom: A full disk cut off a mounted file.
- Cause: It was overwritten without reserved space.
- Fix: The agent reserves the blocks with fallocate before it writes (Linux only).
- Test: `TestFullDiskLeavesAMountedFileUnchanged`.
