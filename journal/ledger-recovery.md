# Ledger recovery: the gate on production code

## Problem

Raft loses acknowledged entries when a replica returns with an old or empty disk. The recovery gate that fixes this had been
tried only on a prototype, without compaction, ReadIndex, crashes while the log is copied or delayed probe replies, and its set
of boot IDs grew with every start.

## Decisions

- **Boot IDs of constant size.** Each replica has one (counter, nonce) pair, merged by maximum: 16 bytes per replica in every
  message. A counter alone fails, because an old disk repeats it. A replica that meets a greater ID in its own slot takes the next
  counter and enters the gate again. Its quorum intersects that of every earlier start that passed, so its ID ends up the greatest.
- **Copying the log in three steps.** The prototype stored the whole log atomically, which is impossible after compaction. Committed
  state and committed entries are safe to store at any time, so they are streamed and paged. Only the last page, with the
  uncommitted suffix, the term and the vote, is one write. A formerly empty disk reports itself as empty until that write.
- **Forgetting acknowledgements** recreates the `RawNode` from disk, since etcd raft has no call for it. The former leader campaigns
  at once. A restarted replica saves its first verdict after about 200 ms, and at most 261 ms in 72 restarts.
- **Own election timer.** etcd raft draws its jitter from `crypto/rand`. Followers are therefore never ticked; a seeded timer calls
  `ForgetLeader` and `Campaign`. With 750 to 1,000 ms, failover took at most 1,000 ms in 72 trials, half of them beside 64 busy
  loops on 32 cores, and no write benchmark saw a spurious election. Other timeouts were not tried.
- **Fixed membership.** The gate's quorum argument needs a known replica count, which an old disk would not have after a Raft
  configuration change. A replacement takes over a position, and the count changes only through a backup.

## Fault schedules

The test runs the production replica and Pebble on in-memory disks. Each schedule is 500 ticks of message loss, duplication and
delay, one-way cuts, pauses, power losses and disk replacement. Then all replicas must progress, and then all but f.

| | 3 replicas | 5 replicas |
|---|---|---|
| Schedules | 5,000 | 3,000 |
| Acknowledged commands; reads | 517,941; 1,061,570 | 567,643; 1,153,746 |
| Empty; old disks | 23,218; 19,753 | 21,801; 14,270 |
| Power losses inside an fsync: recovering; running | 22,234; 13,767 | 21,945; 8,758 |
| Power losses of all replicas | 7,772 | 4,666 |
| State transfers: complete; failed | 33,486; 4,699 | 37,081; 4,959 |
| Safety or liveness violations | 0 | 0 |

| Planted bug | Safety violations in 200 schedules and 2 scripted tests |
|---|---|
| Acknowledge before the majority | 201 |
| Read without ReadIndex | 201 |
| Skip the gate | 78, and 5 panics |
| Pass the gate on one reply | 12 |
| Ignore boot IDs | 1 |

The last bug is too rare to leave to random schedules, so `TestLostAcknowledgementIsNotCounted` scripts it.

## What failed

- The first 200 schedules passed, but had only 49 state transfers to a running follower. With shorter log retention, 133 of about
  5,000 schedules livelocked: a follower received its own proposal inside a transfer, never saw the result, retried, and the retry
  pushed the log past the transferred state. The donor's log pin that prevents this was in the HTTP handler, outside the tested code,
  and unbounded. It is now part of the step function, limited to 512 MiB, and the same seeds pass.
- A wiped server read as healthy once its ledger had caught up, while it still lacked snapshot chunks. An operator who wiped the
  next servers then could lose a snapshot. It now reads as recovering until it has every chunk.
