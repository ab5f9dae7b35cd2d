# The harness finds two planted bugs by chance

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: `checkpoint-drops-events` needed 20 rounds, and `acknowledge-early` 48.
- Outcome: Covered by seeded tests. CI now builds the kernel with the first bug and requires that its seeded runs fail. It already did that for the second, with the ledger's simulation. A third bug, `stage-ignores-policy`, was missed in a run of 40 faults; a test of the ledger must now fail with it.
- Test: TestDeterministicTestsDetectRarelyExposedBugs and TestSimulationDetectsEachBug.
- Remains: No plan forces a checkpoint with a batch in transit on a cluster.
