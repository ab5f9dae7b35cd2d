# The ledger knows what the hosts run

The [push core](push-core.md) has replaced this design.

## Problem

At bc927a7 a rollout was a layer on each agent's disk, and the gate assumed that a later recording reflected it. The next snapshot
forgot a completed rollout: a refused change passed, and `multiply: 0.9` raised 12 to 14. An aborted value spread through the next
`multiply`, a new host replayed every past rollout, and a restored backup pushed a reverted value again.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Where is a host's desired config? | Per service: committed settings, and a layer with a host list for each unfinished or aborted rollout. Nothing reads an ended rollout. | A materialized config per host: a completion would rewrite every host. |
| What confirms a stage? | The host reports the values in its file. That also works after an agent loses its disk. | Reports per rollout, which need the agent's history. |
| Where are a host's own values? | In the ledger, before the first permit. That costs one round trip when a key is first touched. | In the confirmation: a lost disk in between loses them. |
| Who classifies a report? | The proposer. The entry has the new record and its expected revision. | The state machine, where the rules could not change between releases. |
| Which mixes are rehearsed? | That of each forward stage, in FIFO turns. | Subsets of rollouts, which miss half-finished ones. |
| How is a secret kept out of digests? | A random reference, saved in the ledger. | A hash of the value, from which a viewer could guess a weak one. |
| Entries of version 1 that are not yet applied | Frozen rules and types, about 600 lines. | Branches in the new rules, which must then refuse exactly what the old ones refused. |

## Wrong guesses

- Request IDs order one agent process, but nothing ordered two. In 3 of 40 seeded schedules a delayed request of a dead process
  passed for a reimage. A new process now echoes the record's revision first, and 150 schedules passed.
- Drift was meant only to refuse starts. Random commands with restores then showed stages that were rehearsed without the values
  of lost rollouts. Agents now report when they receive a restore's halt, and a stage's mix has the drift. Eight seeds of 60 commands pass.
- A layer's hosts had no time, so every recording counted as reflecting their values. That stayed invisible until the model began to
  use those times, and then passed a stage that overloaded its service.
- An aborted layer dropped a host when a later rollout listed that host for one of the layer's keys.
- A mapping and its members are not independent keys. Reverting `unset: [db]` between two rollouts of members lost the original.

## Upgrade

206 logs from the tests of bc927a7 were applied by both releases and then migrated. In 205 every outcome and record agreed. The other
has a start whose change is not its rehearsal's, which no server proposes: the frozen rules take the digest from the rehearsal instead of computing it.
A rolling upgrade of three servers by SIGKILL, with complete, reverted, aborted, halted and running rollouts, lost nothing.

## Cost

On a loaded machine, with `BenchmarkYearOfHistory` (3.65 million verdicts, 73,000 rollouts, 35,000 recordings; three runs of the new ledger, one of the year):

| | New ledger | After a year |
|---|---|---|
| Idle cores | 0.042 to 0.046 | 0.056 |
| A stage, with 50 scenarios | 1.05 to 1.30 s | 1.79 s |
| Server CPU for a new host | 248 to 262 µs | 327 µs |
| Start | 0.11 to 0.17 s | 5.5 s |

Idle CPU after a year was 0.81 cores at first: chunk maintenance paused by the count of distinct chunks, but read every snapshot's list.
It now also pauses for 200 times its duration. Pinning a mix of 15,000 pushed values took 171 ms, and 63 ms once old pushes without effects shared one entry per service.

That year had one rehearsal per rollout. With a derived snapshot and 50 verdicts for each of eight stages, it has nine times the verdicts and about 8 GB.
Derived snapshots were first changed to list only their own chunks; the year was not measured without that. The medians of three rounds are then 1.5,
1.9 and 1.8 times those of a new ledger, and the start takes 33 s. The first round had 2.7 times for a stage and 3.4 for a new host. It may have overlapped
the first pass of chunk maintenance and Pebble's compactions, and another process was filling the disk at about that time; I did not profile it.

On `busy`, a stage's rehearsal took a median of 2.9 core-seconds (mean 5.9, maximum 22), over 23 stages with up to 15 rollouts under way.
`BenchmarkStageWait`, with 40 rollouts, has not yet run to its end on an idle machine.
