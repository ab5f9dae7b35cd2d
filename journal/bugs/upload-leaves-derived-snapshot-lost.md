# upload-leaves-derived-snapshot-lost

Found by an independent tester (a model). After all chunks were lost, uploading the same recording left its derived snapshot unreadable, and new rehearsals used that.

- Cause: a server stored a derived snapshot's chunks only if the ledger lacked its record.
- Fix: each derivation writes those that are missing, and an upload causes a new derivation. Snapshots of earlier configs stay lost.
- Test: `TestUploadOfALostRecordingRepairsItsDerivedSnapshot`
