# shared-pair-needs-deleted-snapshot

- Found by: a tester (a model), as a lead from the code (K110). The scheduler's simulation reproduced it.
- Symptom: A rehearsal ended as `incomplete` once another one, with which it shared a pair, had been canceled and had lost its snapshot.
- Cause: A shared pair keeps the snapshot and the run of its first requester.
- Fix: If such a pair fails, and no remaining requester has its snapshot, the leader drops it. The requesters then send their own.
- Test: `TestSharedPairOutlivesTheSnapshotOfItsFirstRequester`.
- Cost: one failed attempt.
