# read-error-deletes-only-chunk

- Found by: an independent tester (a model).
- Symptom: Reads failed with EIO during one backup. The only server deleted all 31 intact chunk files, and the backup succeeded without them.
- Cause: A read error counted as corruption, and a corrupt file was removed before a replacement existed.
- Fix: A read never removes a file. A damaged chunk counts as missing until a verified copy replaces it. An unreadable chunk is not lost, here or on a peer, so a backup that cannot get it fails.
- Test: `TestUnreadableChunkIsKeptAndNotLost`.
