# stalled-disk-hangs-snapshot-upload

- Found by: an independent tester (a model).
- Symptom: With every fsync of the leader blocked, `twin snapshot create` hung, and the server stayed leader until some ledger write happened.
- Cause: Only the ledger's event loop was watched, and chunk writes had no timeout.
- Fix: A chunk write that takes over a second makes the ledger sync a write, so the replica becomes `stalled`. A chunk read or write fails once none has completed for 10 s, and the chunk then goes to or comes from a peer.
- Test: `TestBlockedOperationFailsUntilItReturns`, `TestBlockedWriteIsReported`.
