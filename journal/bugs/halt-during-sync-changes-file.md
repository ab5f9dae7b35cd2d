# halt-during-sync-changes-file

- Found by: a developer (a model), in the code.
- Symptom: An agent whose disk stalled in the sync of the new file installed it and reloaded, however long before a halt had arrived.
- Cause: The last check of the halts preceded that sync.
- Fix: The agent checks its halts again between the sync and the rename. It does not check the permit's age again, because a disk with syncs of over 1.5 s could then take no write, not even a rollback.
- Test: `TestHaltDuringTheSyncOfAWriteLeavesTheFile`
- Cost: None. A new file, and one that is a mount point, are still written in one step.
