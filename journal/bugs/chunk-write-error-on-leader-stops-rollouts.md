# chunk-write-error-on-leader-stops-rollouts

Found by an independent tester (a model). The leader's chunk directory became read-only. It stayed the leader, and no stage could be rehearsed.

- Cause: a chunk went to a peer only if the disk was full or stalled.
- Fix: it does after any error of the disk, and an uploader is told to send a chunk whose file cannot be touched. A snapshot still needs a majority of synced copies.
- Test: `TestServerWhoseChunkWritesFailStoresSnapshotsOnItsPeers`
