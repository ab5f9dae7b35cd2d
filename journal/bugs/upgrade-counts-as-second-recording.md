# upgrade-counts-as-second-recording

Found by an independent tester (a model). A stage that had to pass on one more recording started right after the upgrade from a6dcb8e.

- Cause: recordings were counted by ID, and the copy in the new model version has another.
- Fix: a copy counts as its source. Before ledger version 3, such a stage waits.
- Test: `TestCopyOfARecordingIsNoFurtherRecording`
- Cost: none.
