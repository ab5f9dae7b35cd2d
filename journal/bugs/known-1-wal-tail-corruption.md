# known-1-wal-tail-corruption

- Found by: a review of the assumptions about libraries; an independent tester (a model) reproduced it.
- Symptom: After one bit flipped in the last 32 KiB of its WAL, a single server started without three saved rehearsals.
- Cause: Pebble reads damage in the last block as an unfinished write, and nothing else recorded how much was synced.
- Fix: `durable.CommitCounter` stores the number of synced commits in a separate, checksummed file, after the database's fsync and before the acknowledgement. Fewer commits at the next start are corruption. It replaces the agents' own counter, which had no checksum and no fsync.
- Test: `TestOpenDetectsDamageToTheLastSyncedWrite`, `TestOpenAcceptsATornTailAndAMissingCounter`.
- Cost: a second fsync per commit on agents and on a single server. A server with peers syncs the counter only when it stops: after a power loss its disk may pass as old, which the recovery barrier repairs.
- Rejected: flushing at a clean stop, which leaves damage after a crash undetected.
