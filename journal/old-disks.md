# Detecting old disks on a majority

## Problem

After more than f disks return to earlier copies, the ledger started without later verdicts, halts and revocations, and nothing said so.

The servers alone cannot notice. Compare two histories. In one, all servers lose power. In the other, their disks are copied at that moment, f+1 of them commit
a command while the rest are cut off, and those f+1 then start from the copies. Every disk and every later message is the same in both.
The ledger promises to resume after the first, so it resumes after the second. Waiting for all 2f+1 copies would only move the limit to "all disks".

The earlier conclusion, that only a hardware counter can help, overlooked that agents and workers have disks too, and always return.

## Options

None was timed; they differ in what they detect.

| What a witness remembers | Result |
|---|---|
| The log index | The old ledger passes that index within seconds under load, and a late witness then sees nothing. |
| Term and index | The servers elect a leader in the same next term as the lost history did, so the pair repeats too. The log's terms are also gone after compaction. |
| The state hash at an index | Exact, but the ledger would need the hash of every index. |
| A random marker that the leader commits after each change | Exact, but doubles the synced writes of an idle ledger, and misses the commands after the last marker. |
| **An epoch for each term, and the index** | Exact, with one further key in each command's batch and one stored record for each term. |

An epoch's ID is the hash of its first command, which has a time in nanoseconds. Old disks imply a restart, and so a new term and a new epoch. A position is
in the history if its epoch is known and reaches its index. The test advances the old ledger by 150 commands before any witness returns, which the first two options fail by construction.

## Choices

- The halt's ID has the witness's epoch. Thousands of witnesses then raise one halt for each lost epoch, and a late one raises none after the resume.
- A witness gets a later position only once that halt has committed. A server crash between the two would otherwise erase the evidence.
- Agents learn positions from permit replies, not heartbeats. Heartbeats would make 40,000 hosts sync a file every second. An agent that has applied
  a lost rollout always has a position after its stage, and is compared before its next permit.
- The halt has the prefix of a restore's, so agents report their values at once, and those of lost rollouts show as drift.

## Limit

A loss that no running agent or worker has seen is not detected: at most 0.3 s of commands while a worker is connected, or 1.3 s if it crashes too.

The file of positions first had no checksum. In the fault harness, a worker whose disk was corrupted then reported a position that no ledger had, which raised the alarm and halted the fleet. A corrupt file is now discarded.
