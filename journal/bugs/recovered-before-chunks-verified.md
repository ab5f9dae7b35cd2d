# recovered-before-chunks-verified

- Found by: an independent tester (a model), by reading.
- Symptom: Status showed a restarted server as recovered before it had verified its chunks, so an operator could wipe the next server too early.
- Cause: The first pass reported the missing files before it read the others.
- Fix: It verifies first, and reports damaged chunks as missing.
- Test: `TestCorruptChunksAreReportedAsMissing`.
