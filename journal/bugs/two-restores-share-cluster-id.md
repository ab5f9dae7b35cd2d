# two-restores-share-cluster-id

Found by an independent tester (a model). A data directory from an earlier restore of the same backup joined a new restore, and its log replaced the restored state.

- Cause: the cluster ID came from the backup alone, because each server is restored by itself.
- Fix: a restored ID is provisional. The first command of the new cluster completes it with random bytes, and complete IDs that differ conflict. Until then, the recovery barrier refuses a complete ID if a majority cannot have the entry that completed it.
- Test: `TestDirectoryOfAnEarlierRestoreIsRefused`
- Cost: all servers must be restored with the same release. A directory whose earlier restore never applied a command is still accepted; it has no acknowledged write.
