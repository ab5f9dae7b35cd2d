# prune-refuses-queued-start

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: a prune deleted the recording of a queued start, which was then refused.
- Cause: a queued rollout kept no snapshot, although its turn reads that of its rehearsal.
- Fix: it keeps that one.
- Test: TestAQueuedStartNeedsItsOwnersAndItsRecordingAtItsTurn.
- Cost: that snapshot stays until the rollout ends.
