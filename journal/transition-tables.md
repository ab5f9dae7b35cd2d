# Transition tables for polling controllers

## Problem

With Kubernetes' HPA, 50 scenarios took 3,196 core-seconds instead of 22. Each poll had a new time and a per-service seed, so the
decision cache hit 6% of 47 million calls.

## Design

- A controller declares `polling`. Its input then has relative time, no seed and rounded values, before every call.
- The table is open addressing over an append-only byte array. A lookup takes no lock, and the collector has nothing to scan.
- Verification moved from a list per run to one queue per executable. An entry is usable at once, and a run's `Verify` drains the queue.
  Using only verified entries would make every concurrent run repeat the same decisions during the first 1.1 s.
- At a fixed point the neighboring signals are probed within an aligned block. Deriving the range from the entries that happen to be in
  the table would be cheaper, but the wake conditions are saved state, which would then depend on the table.

## Cost of the first use

One single-service change on `calm` with its controls, before differential runs existed, on a loaded machine, one run each. The stock
autoscaler took 49 core-seconds.

| Change, cumulative | Core-seconds in the adapter |
|---|---|
| Table and derived wake conditions | 112 |
| The adapter memoizes the replica calculation | 80 |
| No search for services of over 24 hosts | 71 |
| The adapter collects garbage less often | 50 |

Upstream's calculator takes about 1 µs per pod, and every decision is made twice, so the few largest services dominate.

## Wrong guesses

- A resolution of 0.1% while hosts are unready is not exact when usage is in millionths: `twin controller check` found a counterexample
  at once. Kubernetes reads whole millicores, so the adapter's pods now request one core, and the declaration holds by construction.
- The model applied a decision from the table at once, and one from a process at the end of the tick. Digests were equal, but the order of
  a shard's messages was not, and the kernel's check of repeated steps stopped a run. All decisions of a process now wait.
- The search for wake conditions was expected to dominate. It was an eighth.

## Second round: cheap misses

A rehearsal on `busy` made 6.2 million lookups and 2.0 million decisions, and one on the next snapshot still 1.0 million. 80% of the misses had an
unready host, and so a resolution of 0.1%; 28% had a scale-down window that was counting down. 1,331 distinct settings multiply both. So the
misses cannot be avoided, and each had to cost less. Ratios to the stock autoscaler, on 32 idle cores, alternating, with fleet seed 11. The stock
rehearsal itself became a fifth cheaper between the two commits.

| Rehearsal | 7a5a83a | 61d7e29 |
|---|---|---|
| `calm`: first use; next snapshot; repeated | 4.4, 3.4, 3.7; 3.1, 2.9, 3.3; 1.15, 1.24, 1.17 | 2.8, 2.9, 2.7; 2.2, 2.4, 2.1; 1.26, 1.35, 1.19 |
| `busy` | 4.1, 4.1, 4.5; 3.6, 3.5, 3.5; 1.38, 1.46, 1.70 | 2.8, 2.9, 2.9; 2.2, 2.4, 2.3; 1.31, 1.25, 1.35 |

The figures in [earlier-figures.md](earlier-figures.md#controllers) are from 8012ea5.

Each change by itself, in core-seconds of the first use on `busy`, on a loaded machine, one run each:

| Change | Gain |
|---|---|
| Keys are 96 bits of SHA-256, equal values are stored once, and a tick's lookups are one batch whose cache misses overlap | twin: 65 to 51. An entry takes 32 bytes instead of about 110. |
| The adapter caches ranges of CPU values, because the recommendation is monotonic | Adapter: 58 to 37 |
| One pod of each group carries the group's request, because upstream copies every container | 40 to 26 |
| The SDK waits in a raw `ppoll`, so the Go runtime's monitor thread stays asleep | 25.5 to 19.9 |
| The adapter first asks upstream about one pod, which settles most polls of a large service | 23.5 to 21.0; on `calm`, 19.3 to 10.3 |
| Wake conditions for services of over 24 hosts too, with a faster tag parser and prefetching | Within the noise. Kept, because it removes a limit. |
| twin waits in the same way, so a run keeps its thread | A burst on 32 idle cores: 1,010, 962, 919 to 949, 904, 905 core-seconds, and 38.6, 36.3, 34.1 to 34.1, 32.5, 33.3 s |
| One verifying process at a time, for the sake of its cache | None; dropped |

A property test compares the adapter's three shortcuts with upstream on one ordinary pod per host.

Not built:

- A resolution of 1% for unready hosts would change upstream's decisions.
- Ranges in the table, under a declared monotonicity: finding one takes about ten calls, and most inputs apart from the CPU occur only once or twice.
  Inferring ranges from the entries at hand would make results depend on the table if the declaration is wrong.
- A faster, non-cryptographic hash would save an eighth of a lookup, but a proposer chooses a controller's own settings, and could then make two inputs collide.

## Sharing

A worker copied a peer's table once, when it installed the executable. In a cluster that starts together, all tables are empty at that moment,
so nothing was ever shared. A worker whose table missed now asks random peers for random samples every 5 s, until a sample is under 10% new. That
needs no cursor or state per peer, and its cost does not grow with the cluster. Imports stop at half of a generation, so they evict nothing.

## Bursts

The target, a p99 of 10 s on 128 cores, is missed. 16 workers of 8 cores ran `twin bench load --mode burst --profile busy --controllers`, while the
leader or the busiest worker was killed or paused every 20 s. The machines' time ran out during the fifth burst of seed 7, so its figures are the
servers' logged waits of the first four.

| Burst | Median wait | Longest | Core-seconds of its rehearsals |
|---|---|---|---|
| Seed 8, empty tables | 8.8 s | 17.3 s | 1,005; 1,500 with prewarming and speculation |
| Seed 7: 1 to 4 | 8.5, 6.5, 5.7, 6.1 s | 19.6, 16.1, 13.7, 14.9 s | 1,217, 1,136, 1,020, 1,070 |

The amount of work is the limit: 1,500 core-seconds fill 128 cores for 11.7 s. On 32 idle cores a burst took twice the stock autoscaler's CPU time
(1,182, 1,116, 1,126 against 594, 550, 541, before the last 6% gain). The profile of a fleet-wide change is flat: the adapter has 27%, lookups,
encoding and pipes about 20%, and the model's additional polls about 10%. Warm tables help little. Each replicate varies the load, so that change alone has
more distinct inputs than a table's 6 million entries, and repeating it saved only 19%. Verifying a sample instead of every decision would save at most an
eighth, which is too little, and would weaken the test for nondeterminism. The gain of sharing was not measured by itself.

Every run ended by verifying the queue under an exclusive lock, so a worker's short runs waited for each other. Records now have sequence numbers, and a run waits only for earlier ones.
That was not timed by itself. With it, the burst with seed 731 on 32 idle cores answered all changes within 57 s, and took 1,563 core-seconds against 634 with the stock autoscaler, once each.
Of the cores' time, 76% was computing and kernel, and 9% waiting inside runs.

## Upgrades

Tests covered an upgrade's rehearsal, but nobody had started its rollout. It never ended: its first stage listed hosts that had no value to confirm.
The gate also ignored a quarantine of the new executable, and reports did not name it. An upgrade now completes without a stage.

## Adapters

Only the HPA has an adapter. The modules of Nomad's autoscaler and of Knative could not be downloaded when it was written.
