# old-snapshot-becomes-latest-recording

- Found by: an independent tester (a model).
- Symptom: A proposer's rehearsal on a snapshot of an older release made its fleet.yaml the current one.
- Cause: The copy in the new model version was stored as the newest recording with that end.
- Fix: The copy takes the position directly before its original. Before ledger version 3, a rehearsal that would change the order is refused.
- Test: `TestCopyOfARecordingTakesItsPosition`.
