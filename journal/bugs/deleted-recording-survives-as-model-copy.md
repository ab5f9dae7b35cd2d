# deleted-recording-survives-as-model-copy

- Found by: an independent tester (a model).
- Symptom: After an upgrade, the deletion of a recording with a wrong fleet.yaml left that config current, under another ID.
- Cause: The copy in the new model version is an independent recording.
- Fix: A deletion includes, in one ledger command, every recording whose manifest differs only in the model version. Before ledger version 3, such a deletion is refused.
- Test: `TestDeletionIncludesOtherModelVersions`, `TestCopyOfARecordingTakesItsPosition`.
- Failed attempt: following a stored link from the copy to its original. It missed this direction, and the copies that older releases made.
