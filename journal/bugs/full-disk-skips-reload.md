# full-disk-skips-reload

- Found by: an independent tester (a model).
- Symptom: A value was confirmed without a reload.
- Cause: A write failed after its copy had taken the file's name.
- Fix: The agent reserves the blocks with fallocate before it writes (Linux only). A write that may have changed the file keeps its reload pending.
- Test: only the tester's script; there is no Go test yet.
