# Ledger versions and the state hash

## Problem

At bc927a7, applying an entry parsed the policy and the change with the binary's own validator, and turned a parse error into a refusal.
A replica that lacked one fault kind refused a rollout that the others started, at the same applied index and with no error.

## Options

| Option | Result |
|---|---|
| Stop at an undecodable input | Necessary, but it misses a new field, which `encoding/json` drops, and a changed default or digest |
| Also reject unknown fields, and let the proposer compute limits and digests | Chosen. The proposer decodes its own entry first, because a committed entry that nobody can decode would stop every replica. |
| A version in the replication header | Rejected: the released binary refuses another header, so a mixed cluster could not even halt |
| A version in the peers' status, and an `upgrade` entry once all report it | Chosen. The entry is also the one point at which every replica migrates its records. |
| A hash of the state's content | Rejected: an incremental one reads the old value before each write, and a full scan grows with history |
| A chained hash of each entry's writes, stored in the state | Chosen. It starts at the upgrade from the content of the small tables, so it also finds a divergence from before. |
| A diverged replica discards its state by itself | Rejected: if three replicas all differ, all three would. It stops instead. |

The state machine also had two JSON decoders, one for speed. It now has the standard one only.

## The latest recording

Finding it decoded and sorted all snapshots: 173 ms at 30,000, in every submission and stage. A pointer would need that scan again after
the latest is deleted, so there is an ordered index by parent. It also finds the derived snapshots of a deleted recording.
